# The sweep could delete a group whose offsets were on partitions that it did not know

**Found by** a model tester, by reading. A unit test showed it. It was not shown on real processes.

**How it showed.** A group's offsets were deleted, its topic grew, and it committed on a new partition. A node with an older catalog
then became its coordinator, and 10 minutes later deleted the group with that offset.

**Cause.** The shard notes the catalog's version with each write, and a coordinator that is behind that sweeps nothing. But only a
group's first commit to a topic writes to the shard.

**Fix.** The sweep confirms the catalog first, as a request to delete a group does.

**Cost.** One confirmation for each shard in 10 minutes. Unused groups stay while the catalog is out of reach.

**Test.** `GroupAdminTest.theSweepSparesAnOffsetOnAPartitionThatItsCatalogLacks`.
