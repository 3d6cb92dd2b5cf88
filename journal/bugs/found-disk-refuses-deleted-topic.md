# A lost disk that turned up halted on a topic whose deletion a recovery had lost

**Found by** a model tester, on real processes. A topic was deleted while one node of three was down, and the other two lost their disks. `recover` brought the topic back.
A node that was then started on its old disk halted with a `NullPointerException`. So did every node of an abandoned cluster that had deleted a topic while it ran on snapshots.

**Cause.** Two places took a deletion for final. `FirstLegs` started the topics of a new copy of the catalog while the route table still refused those that the old copy had purged.
And a deleted partition's tombstone refused every later state. The simulator met only the second at first, where the partition stayed degraded.

**Fix.** `FirstLegs` sweeps before it starts any partition. A tombstone refuses only states up to its own version, which is the last of its log.

**Tests.** `LostDeletionStoriesTest` has one for each.

**A third cause.** In both real runs with the fix, two of the four partitions were still degraded, "being copied or checked", 30 s after such a disk had turned up. No read missed a record.
In one, a restart of the cluster ended that. In the other, a partition took no writes for 60 s after a second such disk, and `status` called it only degraded.
The story later showed one cause: a leader never asked again once the node had refused a snapshot of a purged topic. It now asks every second. In three later real runs, on both stores, every partition was whole and took writes 5 s after each of two such disks.
