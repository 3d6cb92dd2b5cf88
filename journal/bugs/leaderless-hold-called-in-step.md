# Standbys of a partition without a leader were called in step

**Found by** a model tester, on real processes.

**How it showed.** The link was cut, the target took 300 records and lost its quorum, and the link came back to the former leader. The status said "in step", and `abandon` that the copy had "all that was acknowledged" until a moment ago. The 300 were lost.

**Cause.** A node's sample told only of the lag that it saw, and was taken to speak for every partition whose route named it. A node with no term saw none. A new leader or relay counted from its own start, so it saw little.

**Fix.** A sample [names the terms that it measured](../lag-of-a-hold.md), and says if a standby is behind the oldest point whose time it knows. Anything else is unknown. Survivors keep the last sample that spoke for the partition.

**Cost.** 5 bytes in each envelope of a leader in a move, and a look at every route in each sample. After a change of leader the lag is unknown for a sample or two.

**Test.** `AbandonStoriesTest.aNodeThatNoLongerLeadsDoesNotVouchForTheStandbys` and `standbysThatLagAreNeverInStepWhileTheLeaderChanges`.
