# A full leader kept a new disk empty

**Found by** the model tester whose part was storage. A leader had a hole and no room to fill it. A follower with a new,
roomy disk copied nothing of that partition.

**Cause.** Followers copy once their leader has all that it can get, so that history crosses between clusters once. Its
copy waited for room for ever.

**Fix.** A leader that has no room tells its followers to go ahead, and they ask the other holders.

**Cost.** In a move, such a partition's history may cross more than once.

**Test.** `FullDiskStoriesTest.aLeaderThatHasAHoleAndNoRoomDoesNotKeepANewDiskEmpty`.
