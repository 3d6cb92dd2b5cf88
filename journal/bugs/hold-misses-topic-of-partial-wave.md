# A topic that was created during a later wave of a hold had no standbys

**Found by** a model tester, on real processes. It is what [the first fix](hold-misses-new-partitions.md) left.

**How it showed.** Everything moved with a hold, one topic went back, and another was created. That one never got
standbys, and all its records were lost with the target.

**Cause.** Standbys were owed by the latest wave: to a partition that it selected, and that began on its target while it
went out.

**Fix.** They are owed by the hold. A move carries the wave in which its hold began, and every partition that was
created in that wave or a later one gets standbys on the other cluster.

**Cost.** A topic that is created on the source during a held wave is now stored on the target too. If a node of an
earlier release starts a wave, the hold counts from that one.

**Test.** `HoldStoriesTest.soDoesOneThatIsCreatedDuringAWaveThatDoesNotSelectIt`.
