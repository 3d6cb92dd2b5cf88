# A source that gave no count hid its partitions from the check of the target's heaps

**Found by** a model developer, by reading, and then shown in the simulator.

**How it showed.** A move was accepted although one partition was too large for the target, when that one's leader did not answer in time.
A gate that had closed opened again once the source's counts came late.

**Cause.** Only a leader weighed its partition, and a node that was silent counted as empty.

**Fix.** Every member weighs it, and a silent node is taken to lead as much as the others (`TargetHeap`). The controller keeps a silent node's last
count for as long as that is up, and asks again for 10 s if no source has answered in 1 s.

**Cost.** An old count includes what has moved since, so the gate can close early until that node answers.

**Second fix.** If no member of a partition had ever answered, it still moved unweighed. It now stays while a member is in reach whose build counts (`TargetHeap.awaitsCount`).
`move status` does not name that wait.

**What remains.** A partition is not weighed if the controller reaches none of its members, nor for a target that has never answered.

**Tests.** `SmallTargetStoriesTest.aLeaderThatGivesNoCountDoesNotHideItsPartition` and the two after it. `andWhileTheTargetsSmallNodeHasGivenNone` is expected to fail.
