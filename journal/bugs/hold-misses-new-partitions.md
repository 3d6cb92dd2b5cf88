# Partitions that were created during a hold had no standbys

**Found by.** A model tester, whose part was "promise record", on real processes.

**How it showed.** Going back copied 30 MB where it should have been instant.

**Cause.** Only a seal across clusters made standbys, and those partitions began on the target.

**Fix.** The target's controller gives standbys on the source to each partition that began there during the held wave.

**Cost.** The source stores those topics too, until the release.

**Test.** `HoldStoriesTest.aTopicThatIsCreatedDuringTheHoldGoesBackWithNoCopy`.
