# A late append left an idle member out of sync for good

**Found by** the simulator, in about one seed of 700, before the reports of [replicas in sync](../replicas-in-sync.md) were released.

**How it showed.** A restarted node never became ready, and Metadata showed one of its replicas out of sync until the partition's next write.

**Cause.** A follower doubts that it is current once its link to the node that feeds it is reset. It took the sender of any append for that node, also a former relay of an earlier leg.
That node's reset then raised a doubt which the true leader, with nothing to send, never cleared.

**Fix.** An append of an earlier leg or term says nothing of who feeds the replica, or whether it has caught up (`Follower`).
That was not enough: about one seed in 1,200 then left a control partition short. A deposed leader of the same leg sends its facts with no term. So does a member that relayed round a broken link. No such sender now replaces the feeder of a replica that has caught up, if it is behind, or if that feeder is a member's leader.

**Cost.** A member whose relay is heard before its link to the leader resets can be shown out of sync until the next write, or until that link is back.

**Test.** `InSyncStoriesTest.aLateAppendLeavesAnIdleMemberInSync`.
