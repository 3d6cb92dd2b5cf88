# A repeated init founded a second realm

**Found by** the model tester whose part was upgrades. The only seed got a new disk, and `init` came before its peers
had greeted it. It served as an empty realm of its own.

**Cause.** `init` took "no node heard so far has a realm" for "there is none".

**Fix.** It first listens for 14 heartbeats, in which a running realm greets a lost node four times. It is refused if a
node of a linked cluster greets it as part of a realm, which had the same effect after all disks of the first cluster
were emptied.

**What remains.** If every seed has an empty disk and is also cut off from all other nodes, nothing on it differs from a
first start. Three seeds make that a loss of three disks.
`initOnSeedsWithNewDisksThatStayCutOffFoundsNoSecondRealm` shows it, and is expected to fail.

**Cost.** Founding a realm takes 1.7 s longer. That let a round of balancing fall into a story about relays, which had
counted the snapshots of group shards too, and now leaves those out.

**Tests.** `DamageStoriesTest.initOnSeedsWithNewDisksWaitsToHearOfTheRunningRealm` and
`initIsRefusedWhileAnotherClusterKeepsTheRealm`.
