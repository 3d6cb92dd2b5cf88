# After `recover`, a retry doubled the unscheduled records of a batch

**Found by** a model, by reading [what a recovery cannot know](W12-recover.md), and then shown on real processes. A survivor's store had
two batches that its journal had lost, each with a scheduled record and two others. Their retries stored all four others again.

**Cause.** The port takes the scheduled records out, and builds a new batch of the rest. That named no producer, so the recovery could not
note it as it does other batches that only a store has.

**Fix.** The rest carries a hash of the whole batch's producer, sequence and fingerprint, as a negative producer id (`SplitBatches`). The
recovery notes it as the batch of a stand-in producer. The leader turns a retry into [another's](stand-in-leaves-sequence-gap.md), with only the scheduled
records, and the usual rules store it once. The real producer then goes on as after any lost batch. No fold or format changes.

**What failed,** on paper:

| Idea | Fault |
|---|---|
| Note the whole batch under its producer | The retry is acknowledged, and its scheduled records are lost |
| Note the rest under its producer, and add the others at the next sequence | The producer's next batch in the store takes that sequence |
| Forget the producer | Its retry is young, so it passes for new, and comes again in a new epoch |

**Cost.** A hash for each such batch, at the port and at the leader. A consumer that looks sees a negative producer id other than -1.

**Behind more than 256.** A recovery notes only the last 256 rests, as each takes a producer's room. The gap now says where the others lie, and a leader
reads their names from the store, once a term, when a batch may be such a retry (`UnnotedRests`). A search by the batch's time was rejected: kafkajs stamps a retry
anew. So was a search for each batch: every new producer's first one would read the whole range.

**Behind more than 100,000, or 256 MiB.** That search gave up there, and the batch then passed for new. Now it never gives up. The leader still keeps 100,000 names. If there are more,
it reads the range again for a producer whose batch has an unknown name, until one of its batches is proved new. One whose records are all scheduled proves nothing, as a review found. Refusing such a batch was weighed: nothing tells it from the first batch of a
new producer, so those would be refused for as long as the records are kept. The cost is a wait: once in a term, or beyond 100,000 rests once for each producer, a batch with scheduled
messages waits while all that only a store had is read.

**Behind 10,000 plain batches.** A recovery noted only the last 10,000, so a busy producer pushed out a quiet one's. It now also notes the last five of each earlier producer, for up to
50,000 of them (`StoredSequences`).

**In a lent epoch.** kafkajs's retry was thought to miss its rest, as a name has the epoch. By the code it does not: each try begins at epoch 0. But a story showed that
any of its other batches was doubled. The store says epoch 0, so the recovery took them for stale or forgotten, and did not note them. It now notes them in the log's epoch, or if the log
has forgotten the producer, in the first that a node would lend. An epoch that only the lost part of the log knew of was wrongly thought to be a third case: the retry begins at the epoch that the log has, and meets its batch there.

**What is left.** A retry still doubles a rest that a release before level 5 built. Such a node cannot run beside this build, so the producer would have to retry through a stop of every node, a change of build and a recovery.
Refusing it where unproven would refuse every scheduled batch on a partition whose kept records include one without idempotence. These were tried on paper too:

| Idea | Fault |
|---|---|
| Know an earlier release's rest by its records | It is byte for byte the batch of a producer without idempotence. A retry that matched one would lose its records |
| Note every rest | A name hides its producer, so each needs a row. A store that has outlived its journal can have millions, and the recovery would run out of memory |
| Leave the epoch out of the name | A new batch with the same records, at the same sequence of a later epoch, would lose its rest |

**Tests.** `RecoveryStoriesTest.aRetryAddsOnlyWhatTheStoreLacksOfABatchWithScheduledMessages`, and `ScheduledTest` for the name.
`andBehindMoreThanARecoveryNotes` and the two after it cover the search, `aQuietProducersBatchIsKnownBehindManyOfABusyOne` the plain batches, and
`aRetryInALentEpochIsKnownThoughOnlyTheStoreHasItsBatch` and the two after it the epoch. `aRestThatAnEarlierReleaseBuiltIsNotStoredAgain` is expected to fail.
