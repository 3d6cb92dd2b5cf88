# A retry counted a member that had skipped its batch

**Found by** reading, and confirmed in the simulator.

**How it showed.** With `min.insync.replicas` of 3, a retry was acknowledged while two disks had its batch.

**Cause.** A retry's index is unknown, so any member counted that was not full at that moment. `UnconfirmedBatch` asks the same question.

**Fix.** A member that has skipped records counts for a retry only once it has reported that it holds all history (`InSyncReplicas.mayHaveSkipped`).

**Cost.** Until its report after a handoff, no member with a low disk counts for a retry.

**What is left.** A later leader knows only that a disk is low. Once it has room, it counts that member while it still copies, as it does a new one.

**Test.** `FullDiskStoriesTest.norOnceItHasSomeRoomButStillLacksTheBatch`.
