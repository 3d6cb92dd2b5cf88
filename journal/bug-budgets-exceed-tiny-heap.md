# All budgets together exceed a heap of 128 MiB

**Found by** `HeavyLoadIT`, with `-Dheap.mib=128 -Dnodes=3 -Dseconds=40`. It is open under 256 MiB.

**How it shows.** Two of six nodes exited with `OutOfMemoryError`, in each of two runs.

**Cause.** Two heap dumps showed every budget full at once, beside 15 MiB that a node needs anyway. They also showed
arrays that no budget counts. The reused views of an `AppendMessage` kept the frames that they had last pointed at, of
which there can be 1,024, and each client loop's `BatchChecker` kept its last batch.

**Fix so far.** Both let go, and the cache of recent records shrinks with the heap to 2 MiB. With 256 MiB the same load
then passed once, with at most 210 MiB in use after a full collection. 128 MiB was not tried again.

**Test.** `AppendMessageTest`. None is marked as expected to fail, as the deaths depend on timing.
