# Another client's slow upload stalled writes in a move

**Found by** the model tester of clients.

**How it showed.** While one client streamed large batches to a topic that did not move, a Java producer without idempotence waited 4.6 s.

**Cause.** [The old leader's confirmation](W5-pause-reorders.md) waited until no such connection had a byte unread. A stream always has one, so
each confirmation took its full 2 s, and those of a producer's partitions added up.

**Fix.** The question carries a hash of the producer's client id, and only connections with that id are waited for. Addresses are not compared, as
a producer may reach two clusters from different ones. The longest wait in one rerun was 1.4 s.

**Rejected.** One allowance of 2 s for all of a connection's partitions, or not waiting for a request that is half sent. Either gives up order
for the producer whose own link is slow.

**What remains.** The waits still add up, in the 10 s after a change of leader, behind a stream with the same client id. Those for a silent
old leader all end 10 s after it fell silent.

**Test.** `UnreadWritesTest`.
