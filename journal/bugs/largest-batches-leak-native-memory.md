# Reading the largest batches leaked native memory

**Found by** the model tester whose part was storage. With batches of 16 MiB, each `verify` grew the node by all that it
read: 3 GB in three runs.

**Cause.** A read of over 16 MiB got a new native buffer, which only a collection frees, and a digest makes no garbage
that would bring one about.

**Fix.** A thread uses its oversized buffer again until the collector takes it. The same run now grows the node by 73
MB.

**Cost.** None.

**Test.** `ScratchTest`.
