# Creating partitions filled the heap

**Found by** a model developer, who compared the limit on the catalog with what a partition takes.

**How it showed.** A node with a heap of 256 MiB accepted five topics of 10,000 partitions, and exited with
`OutOfMemoryError` at the sixth.

**Cause.** The catalog counts a partition's 100 bytes there. A node that leads it holds 4.4 kB, and every other 1.7 kB.

**Fix.** The catalog's leader refuses to go beyond one partition for each 10 KiB of the smallest heap that is up. A
realm that already has more keeps them.

**Cost.** The limit of 200,000 needs heaps of 2 GiB. One small node lowers it for the whole realm.

**Test.** `BudgetStoriesTest.partitionsAreRefusedBeforeTheyFillTheHeap`, and the test after it.
