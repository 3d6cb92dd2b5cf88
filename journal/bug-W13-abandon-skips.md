# Abandon gave lost offsets to new records

A known issue, shown on real processes by the model tester whose part was recovery. A consumer that had read 100 lost
records skipped the first 100 new ones.

**Cause.** `SalvagedState` leapt the index, the leg and the epoch, but not the offsets.

**Fix.** At feature level 4 it leaves the same gaps as `recover`, and lets idempotent producers go on as that does.

**Cost.** Lag looks huge until a group has crossed the gap. Two optional fields in the order, which earlier builds ignore.

**What is left.** Below level 4 a log has no gaps, and 0.1.0 must be able to read it, so offsets are still used again.
And no node can tell a cluster that is cut off from one that is gone. Only a lease could stop the other side, and that
would stop a healthy cluster in every cut.

**Test.** `AbandonStoriesTest.aConsumerThatHadReadLostRecordsMissesNoNewOne`, and `LossesAreListed` in every seed that
abandons a cluster.
