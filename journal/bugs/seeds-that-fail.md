# Seeds that failed

**Found by** the simulator, in about 70,000 seeds from 1,000,001 on e295d360 and b57fb0a2.

| Seeds | What the check says |
|---|---|
| 1016793 | A recovery amid faults gave up a record that a surviving disk had |
| 1021191 | A recovery amid faults halted a node: `SalvagedState.seal` built a history whose open chunk does not reach its end |

Seed 1025849 was [a bug in the product](restarted-leader-serves-deleted-records.md). In these the simulator was wrong. Those above 2,000,000 are from later commits.

| Seeds | What the check said | Cause | Now |
|---|---|---|---|
| 1032167, 1032976, 1045114, 1068026 | Former members were let go while one member had a garbled batch | The batch had expired or been compacted. The member had replayed it, and its store had yet to free it | Only the chunks that the partition has at the `Release` count |
| 1005418, 1029923, 1033826, 1042082, 1045001 | A decommission did not end | It rightly waited for a drained node. The simulated operator did not undrain that, as it overlooked topics that its clients did not use | It goes by the catalog |
| 1066038 | Compaction removed a key too soon | The request for a lag of 2,987 ms never took effect. The check had forgotten the 212 ms that were set before compaction was on | An earlier value counts once a request turns compaction on without naming that config |
| 1009429 | An entry has a date that no clock gave | Two clocks were behind. The leader took the later, which it had heard 2 ms late. The check allowed for that delay only beside right clocks | It allows the same delay beside a wrong one |
| 1001580 | An aborted transaction's batches committed with the next | The simulated client first sent them after the abort, as they had been waiting for Metadata. librdkafka purges those too | So does the simulated one |
| 2014743 | A reader ended with a key's old value | A scheduled message whose write had got no answer was delivered during the last read, which stopped at the earlier end | It reads on to the present end |

**Wrong guess.** That the garbled batches were a risk of loss, since all four had been garbled in a replay. That is only when a store is given batches that are no longer wanted.

**Tests.** In `ChecksTest`, `aGarbledBatchCountsOnlyWhileItIsRetained`, `aLagFromBeforeCompaction*` and `theSecondSlowestClockIsHeardLateToo`.
`DrainStoriesTest.aTopicWhoseDeletionFailed*` and `LateBatchStoriesTest.norDoesOneThatWasPurged*`.
