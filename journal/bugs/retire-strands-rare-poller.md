# `retire` left a consumer behind that polls rarely

**Found by** the model tester of clients.

**How it showed.** A Java 2.8 consumer with `assign` was busy through the move. `retire` succeeded in 1 s, and it never
read again.

**Cause.** A client counted as gone a second after its connection was closed, though it had not noticed.

**Fix.** The node shuts only its own half of an untold client's connection, and waits for the client to shut the other.
Until then it is named as dependent. The second for its refresh counts from there.

**What was tried.** Waiting for Metadata from the same name does not work: the client may ask any node.

**Cost.** A client that does not watch its sockets holds `retire` for 90 s. Java before 4.0 never goes back to its bootstrap list, so it
holds `retire` until its connection is closed as idle, after 10 minutes. That is twice the default `max.poll.interval.ms`.

**What remains.** After that `retire` goes on, and the client needs the signpost, which a retired node is until it is stopped. The finder's
consumer sleeps until the old nodes are off, so no wait is long enough for it. Nothing can be told to a client that reads nothing.
`KnownClientFailuresTest.noNodeLeavesAClientBehindThatHasNotHeardOfTheNewCluster` is expected to fail.

**Tests.** `DismissalTest.waitsForAnUntoldClientToNoticeItsDismissal`, and the one after it.
