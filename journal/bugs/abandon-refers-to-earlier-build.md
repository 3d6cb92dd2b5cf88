# `abandon` was left to a node of the earlier release

**Found by** the model tester whose part was the changes to recovery, on real processes with mixed builds. The upgraded survivor had an old
catalog, and named another node to ask. That ran the earlier release, which left no gap, so 100 acknowledged offsets were used again. The
same happened if `--admin` listed such a node before an upgraded one.

**Cause.** Only an upgraded node refuses while builds are mixed. Neither the referral nor the command looked at a node's build.

**Fix.** The referral says to start that node with this build first. The command asks no earlier build to `abandon` once an upgraded node
has answered its probe, even one that does not serve. It costs nothing.

**Tests.** `RecoveryStoriesTest.nobodyIsSentToANodeOfAnEarlierRelease` and
`OperatingTest.norDoesItAbandonWhileAnUpgradedOneIsListedThatDoesNotServe`.
