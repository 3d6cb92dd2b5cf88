# One very large batch stopped all but the smallest writes of its node

**Found by** the model tester who reviewed the budgets for writes.

**How it showed.** On a 256 MiB heap, under 3,000 small writes a second, a batch of 16 MiB was not answered in 30 s.
Neither was a write of 16 kB to another topic. A first try with producers that waited for each answer showed nothing.

**Cause.** A batch that needs the whole `WriteBudget` waited until nothing was in flight, and the line waited behind it.
Small writes pass that line, so the moment never came. A nearly full disk makes the budget as small on any heap.

**Fix.** The head of the line waits only for partitions that hold more than a small write.

**Cost.** The budget can be passed by one batch on top of the small writes, which it never bounded.

**Test.** `WriteBudgetTest`. A story in the simulator passed without the fix, and was dropped.
