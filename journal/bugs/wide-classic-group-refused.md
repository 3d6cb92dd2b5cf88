# A wide classic group reached the limit on groups

**Found by** a model tester (the changes to groups).

**How it showed.** With heaps of 1 GiB, a group of 200 members on 1,000 topics got `GROUP_MAX_SIZE_REACHED`. The last release carried it.

**Cause.** [Rosters](move-forgets-assignors.md) logged each member's metadata for each of its protocols. That tripled the group's
size in its shard, with 400 copies of one list of topics.

**Fix.** A roster holds each long list once, under its hash (`RosterTopics`). The members' own copies count towards the node's limit on
coordinators, and no longer towards the shard's. A member that joins again is charged only what it has added. Without that, a newcomer that
came late in a rebalance was still refused.

**Cost.** One more kind of key in a group shard, which earlier builds ignore.

**Test.** `RosterTest.aWideGroupsRosterHoldsItsTopicsOnce`.
