# A node's own stall closed clients as too slow

**Found by** a model's run of Sarama's largest requests.

**How it showed.** Four quick clients sent requests of 90 MB to a node that paused for 600 ms at a time. 2 of 16 were closed as arriving too slowly.

**Cause.** While others wait for room, the node checks a transfer's progress twice a second, and blamed the client for all that it had not read.

**Fix.** A check does not count if it runs late, or if the socket has bytes that the node has yet to read.

**Cost.** On a node that is always late, a slow request keeps its room until its time to arrive is over.

**Test.** `SlowTransfersTest`.
