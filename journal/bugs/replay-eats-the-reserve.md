# Each start of a full standby ate its reserve

**Found by** a model tester, by reading, and shown by the test below.

**Cause.** A full node folds in what has committed without it, and does not store the records. The journal did not say
so, and a replay stored them all. A standby goes on following, so each start had more.

**Fix.** The journal's record says from which entry on nothing is stored. Earlier releases ignore the field.

**Cost.** None: others hold those records, and the hole is filled once there is room.

**Test.** `PersistentStateTest.aReplayStoresNothingForWhichTheDiskHadNoRoom`.
