# A topic that `recover` had forgotten started again at offset 0

**Found by** the model tester of the operator's tools, with a stock Java consumer on real processes. A topic was created after the backups.
After the restore and `recover` it was created again and refilled. A running consumer went on at its old offset, and skipped 100 records.

**Cause.** Only a partition that was added to an older topic started with a leap, since only its id could repeat. But clients know a partition by
its name, and a recovered catalog may have forgotten any name.

**Fix.** Once the catalog has leapt, every new partition starts after that leap's gap.

**What failed.** On paper, a high first epoch, as for a recreated topic. Only some libraries notice that, and it would refuse commits with
a low epoch on all later topics.

**Cost.** In such a realm, no new topic's first record has offset 0 again. Each also counts as recovered, since a forgotten topic's producers
may still run and must be let [skip their lost sequences](W12-recover.md).

**What is left.** Below feature level 4, or at 4 while builds are mixed, a new topic starts at 0. Earlier builds would start its replicas from
another state, and refusing would stop the creation of topics for the whole upgrade.

**Test.** `RecoveryStoriesTest.aTopicThatTheBackupLacksPassesItsLostOffsetsWhenItIsCreatedAgain` and `soDoesOneThatIsCreatedAgainWhileBuildsAreMixed`.
`evenBelowLevel5` is expected to fail.
