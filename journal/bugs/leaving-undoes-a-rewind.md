# Leaving Baton undid a rewind, or made a group read again

**Found by** reading the code (adoption with a client's credentials). The rewind was repeated on Kafka 4.4.

**How it showed.** After a lapse of the fence, one commit on Kafka made the way back keep the higher offset of every partition, so a rewind on Baton was undone.
And a group whose offset had been lowered as it came, because the two logs differed, took that lower offset back to Kafka, where it had read further.

**Cause.** Neither the rewind nor the lowering was written down.

**Fix.** While Baton is a client of Kafka, a commit below the highest since the import carries that highest. The shard's record has a bit for each offset that came lowered. `HandBack` goes by the first row that fits:

| The offset on Baton | Kafka gets |
|---|---|
| Was deleted, by itself or with its group, or is rewound and has not caught up | Baton's |
| Came lowered, and Kafka's is higher | Nothing |
| Lies where the logs may differ | The offset up to which they are the same |
| Was committed by a client | Baton's, unless Kafka's is higher and its topic has had commits there since |
| Is as it was imported | Nothing |

A commit that is left alone also keeps its leader epoch on Kafka.

**Wrong guess.** "A client's commit on Baton always wins" needs no mark. But the usual lapse is that Baton is away and the consumers go on at Kafka, and they would read all of that again.
Comparing with the imported offset misses a rewind that stays above it.

**Tests.** `SourceGateTest.aLapseUndoesNoRewindUntilTheGroupHasCaughtUp` and the four after it, and `FrontedGroupsIT.leavingAfterALapseKeepsARewind`.
