# Sarama was told an end below its commit, and read its partition again

**Replaced since.** The earlier offsets that were given for the end, and their tests, [are gone](../forced-rejoins.md).

**Found by** a model tester, who had [the fix for rejoins](move-skips-uncommitted-partitions.md) to break. No release had this bug.

**How it showed.** Just after a drain, a group had a second member for 7 s, and another group started on that host. The first member
got its partition back with a commit of 1,005. It was told that the end was 1,000, dropped the commit, and read all 1,005 records again.

**Cause.** Once a namesake is told that it has no commit, a Sarama connection is given its own place for the end. That place counts for
15 s, in which another member can read past it.

**Fix.** Before Sarama is told a commit, the partition's leaders raise the places of its name to at least that offset.

**Cost.** For 135 s after a change, Sarama's OffsetFetch takes a call for each partition with a commit too. A namesake with no commit
that is between two fetches just then, and behind that offset, skips to it if it rejoins. An optional field between nodes.

**Admin clients.** Their OffsetFetch raised those places too, as a model tester saw in the source. The coordinator now says whether anybody of that host and client id has
joined the group in the last 30 s, and nothing is raised or owed for an outsider (`RejoinTest.aSaramaAdminThatReadsAnotherGroupsCommitMovesNoPlace`).

**Test.** `RejoinTest.itIsToldNoEndBelowWhatAnotherMemberHasCommittedMeanwhile`.
