# All budgets together exceeded a heap of 128 MiB

**Found by** `HeavyLoadIT`, with `-Dheap.mib=128 -Dnodes=3 -Dseconds=40`.

**How it shows.** Two of six nodes exited with `OutOfMemoryError`, in each of two runs.

**Cause.** Two heap dumps showed every budget full at once, beside 15 MiB that a node needs anyway. They also showed
arrays that no budget counts. The reused views of an `AppendMessage` kept the frames that they had last pointed at, of
which there can be 1,024, and each client loop's `BatchChecker` kept its last batch.

**Fix.** Both let go, and the cache of recent records shrinks with the heap to 2 MiB. With 256 MiB the same load
then passed once, with at most 210 MiB in use after a full collection.

Under that, one largest request of each kind and the budgets' floors no longer shrink with the heap. No documented set-up
has so little, so a node refuses to start with under 256 MiB, and `--heap` refuses to write it.

**Cost.** A node with a smaller heap needs a larger one before its upgrade.

**Tests.** `AppendMessageTest`, and `SmallHeapIT.aHeapThatCannotCarryTheLimitsIsRefusedAtTheStart`. That replaces a test of
the largest batches at 64 MiB, whose twin at 256 MiB stays.
