# Records of 16 MB can fill a heap of 256 MiB

**Found by** the model tester who reviewed the budgets for writes. It is open.

**How it shows.** One stock producer writes records of 16 MB, and another of 300 kB. In most runs one or two of three
nodes with 256 MiB heaps exit with `OutOfMemoryError`. One run each with 512 MiB and 1 GiB passed, and so did records of
1 MB. It takes a raised `max.message.bytes`. With four producers and 100 readers, one node of 512 MiB died too,
before the fix below.

**Cause.** Each budget admits one batch of any size, and none of them counts what a node holds as a follower. Five heap
dumps each had eight or nine arrays of 16 to 18 MB.
[Smaller buffers on links](bug-large-record-inflates-link-buffers.md) did not end it.

**A fix** would hold fewer copies, or have leaders refuse a batch that is too large for a member's heap.

**Test.** `SmallHeapIT`, which is expected to fail. Its heap is smaller still, so that it fails every time.
