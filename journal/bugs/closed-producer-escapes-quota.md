# A producer with `acks=0` escaped its quota by closing

**Found by** a model tester of clients.

**How it showed.** Ten short-lived producers stored 600 kB in 4 s, under a quota of 1 kB/s.

**Cause.** A socket that its client had closed was read to its end even in a pause, and a closed connection is not throttled.

**Fix.** While a write waits for its quota, the socket stays open and unread, whatever its client does. So it holds only what an open connection does, and counts as one.
Requests that want an answer are still dropped once the client has gone. Throttling the closed connection instead would have kept its whole backlog in the node's memory, under no limit.

**Cost.** Such a connection lasts until its writes have had their turns, and loses them if its node is killed first.

**Test.** `ThrottlingTest.aClosedProducersWritesWaitTheirTurnsAndOnlyThoseWithoutAcksAreStored`.
