# A follower served records after their deletion was acknowledged

**Found by** a model tester of the core.

**How it showed.** A consumer with `client.rack` that had not polled for 4 s got a record after its `DeleteRecords` was answered, in 5 of 5 rounds.

**Cause.** The leader answered once it had folded the `Trim`. A follower served a returning consumer for 700 ms before it had asked its leader anything, and its lease compared only ends.

**Fix.** A follower holds a fetch until its first answer, and must reach the leader's start too. The leader answers a deletion once every lease that was asked for
before it has run out (`OtherReaders`). It cannot know its predecessor's leases, so a term's first 2 s count as one. The same hold ends a returning consumer's false "at the end".
A paused leader cannot step down in that time, so for 5 s after a stall a node serves a partition only once it has reached a new answer.
`DescribeProducers` had the same mistake, and now answers only from a replica that has reached a barrier.

Waiting for the followers to fold the `Trim` was suggested. It would still need the lease for one that is cut off, and a new field in each `Ack`.

**Cost.** `DeleteRecords` takes up to 1.4 s while a follower has consumers, and up to 2 s after a change of leader. A first fetch at a follower, and `DescribeProducers`, take a round to a quorum.
A follower of an earlier release still serves its 700 ms.

**Tests.** `DeletedRecordsStoriesTest`, `ZoneReadsTest.aFollowerServesNo*` and `DeposedLeaderTest`.
