# A node whose protocol loop had stalled took its peers for crashed

**Found by** a model's reading of the peers' own thread, before its release.

**How it showed.** After a stall of over 4 s, the loop heard that connections from healthy peers had closed, which starts a failover.

**Cause.** A peer that is not heard replaces its connection once a spare has finished its handshake, which used to show that the protocol loop ran.
The peers' thread finished it alone. Each new connection also had a new `Inbox`, so the queue for a loop that hung had no limit.

**Fix.** The protocol loop accepts the connections, and the peers' thread serves them (`PeerListener`).

**Tests.** `PeerTransportTest.aListenerWhoseProtocolLoopStandsStillTakesNoNewConnection`.
