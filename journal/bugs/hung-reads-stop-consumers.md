# A leader whose disk's reads hung kept its consumers waiting

**Found by** a model tester (slow disks).

**How it showed.** With `pread` blocked for 60 s, no consumer of older records got any, and `status` showed no problem.

**Cause.** Only the journal's syncs and the store's writes counted towards a node's slowness.

**Fix.** `SyncTimer` also reports a read that has been the oldest for 4 s, so the node is found slow and gives up its leaders. That takes a neighbour
with room, as for any slow node.

**Cost.** A set insertion and removal for each read from a file.

**Test.** `HungReadStoriesTest`.
