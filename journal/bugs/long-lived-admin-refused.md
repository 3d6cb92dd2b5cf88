# A kept admin client's resets and deletions were all refused

**Found by** a model tester (groups).

**How it showed.** With no fault, librdkafka and kafka-python got `COORDINATOR_LOAD_IN_PROGRESS` for each reset or
deletion after a consumer had run. Neither repeats these calls.

**Cause.** The fence against late requests took a connection that was older than the last committer's for an abandoned
one.

**Fix.** The coordinator hands such a request back untouched, with a token. Its node waits 200 ms, and repeats it with
that token if the client is still connected and no loop has stalled. That works through any node. It is done for
deletions, and for non-members' commits without a leader epoch that are another client's or replace a position. The same
signal keeps a second commit on a closed connection from passing for the retry of the first.

**Cost.** Such a call takes 200 ms longer. Optional fields between nodes. A reset or deletion that the network held
up then applied, [until the node probed its client](held-back-change.md). Two
older tests now say that their client has hung up.

**Test.** `LateRequestTest.aKeptAdminClientResetsAndDeletesAtTheFirstTry` and
`aSecondCommitOnAClosedConnectionDoesNotPassForARetry`.

**Wrong guess.** At first the repeat simply counted as sent after the token. Seed 1004 then rewound an offset: a first
commit was doubted, its client's next one was stored during the 200 ms, and the repeat replaced it. Now a confirmation
counts only against a commit for which it would have been asked (`aCommitThatWasDoubtedDoesNotPassItsClientsNextOne`).

**What is left.** A library that repeats a commit after a newer one sends the very bytes of a seek back, or of a reset
if it has no leader epoch. So a member's seek back is still refused for 10 s after a change, and so is
[a second reset](W3-assign-repeat-rewinds.md).

Of two librdkafka admin clients with one host and client id, the older one's first reset is refused. It is byte for byte a commit that an
`assign` consumer has left on its former connection. The probe would tell them apart, but not behind a proxy, where that commit would then
rewind the offset in silence. So the retriable error stays. `LateRequestTest` has this and the seek back, as expected to fail.
