# All budgets together exceeded a heap of 128 MiB

**Found by** `HeavyLoadIT`, with `-Dheap.mib=128 -Dnodes=3 -Dseconds=40`. It is open under 128 MiB.

**How it shows.** Two of six nodes exited with `OutOfMemoryError`, in each of two runs.

**Cause.** Two heap dumps showed every budget full at once, beside 15 MiB that a node needs anyway. They also showed
arrays that no budget counts. The reused views of an `AppendMessage` kept the frames that they had last pointed at, of
which there can be 1,024, and each client loop's `BatchChecker` kept its last batch.

**Fix so far.** Both let go, and the cache of recent records shrinks with the heap to 2 MiB. With 256 MiB the same load
then passed once, with at most 210 MiB in use after a full collection.

128 MiB still died. So under 256 MiB the port's rooms for requests, partitions, reads and fetch sessions now shrink faster
than the heap, to half of their parts at 128 MiB (`HeapShare`). The same load then passed there, in one run. At 64 MiB
it passed with two nodes a cluster for 10 s, and killed nodes with three for 40 s.

**Rejected.** Refusing to start under 256 MiB. The last release takes 64 MiB, so that would stop nodes in mid-upgrade.

**Cost.** Requests take turns sooner on such heaps.

**Tests.** `AppendMessageTest`, `MemoryPlanTest`, and `HeavyLoadIT` with the settings above, which CI does not run.
`HeavyLoadIT.norDoesOneWithTheSmallestHeap` is expected to fail, and needs `-Dheap.smallest=true`: it loads the machine fully for up to two minutes. Only a node's `OutOfMemoryError` is expected.
That depends on timing, so repeat a run that survives before you take the mark off.
