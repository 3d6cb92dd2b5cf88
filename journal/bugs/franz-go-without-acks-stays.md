# franz-go without acknowledgements stayed on a drained node, and lost messages when it stopped

**Found by** two model testers of clients.

**How it showed.** The producer was still writing to a drained node when the node's 90 s of patience ended. Each SIGTERM then lost up to 4 of its
messages, and a kill after `retire` lost 12.

**Cause.** It was sent on by a close, as librdkafka is. But franz-go takes a close for a retriable error, and dials the same node again with no
metadata refresh. So it was closed every few seconds, and never left.

**Fix.** A franz-go connection that writes with `acks=0` counts as a library of its own. It is never closed, and the node waits for its own refresh,
as for kafkajs. With three producers, a drain and a stop had lost 9 messages. In one rerun the drain took 300 s, and none was lost.

**Rejected.** Closing it, and then failing its next handshake, which does make it refresh. By its source, it stops reading such a connection after
40 s. It would then notice only a reset, and lose what crosses that.

**Cost.** A drain or `retire` waits up to 6 minutes for it, where it waited 90 s. SIGTERM with no drain still waits only 25 s.

**Test.** `DismissalTest.waitsForTheOwnRefreshOfFranzGoWithoutAcks`.
