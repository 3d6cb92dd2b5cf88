# After one large record, a link's queue took a hundred times its size

**Found by** the model tester who reviewed the budgets for writes.

**How it showed.** A node with a 1 GiB heap forwarded a record of 16 MiB, and then 35 MB of ordinary batches, to a leader
that paused for 0.7 s. It exited with `OutOfMemoryError`. Replication alone did not show it on that heap.

**Cause.** `Outbox` sized each new buffer by the largest recent envelope, and half as much again. So each waiting
envelope of 256 KiB took 24 MiB, while the limits counted only its contents.

**Fix.** That guess is at most 2 MiB, and 512 KiB for a buffer that queues behind another.

**Cost.** A larger envelope's buffer has to grow once.

**Test.** `OutboxTest`.
