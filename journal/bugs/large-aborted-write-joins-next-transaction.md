# A late write of over 64 KiB still joined the next transaction

**Found by** a model tester (review of the changes to transactions), before the change was released.

**How it showed.** A batch of 70 KB committed with the next transaction, though its connection had been closed before the abort.

**Cause.** Large requests were not probed, on the idea that a close catches up with them. Here it waited behind a second batch, and no probe passed
for a good one.

**Fix.** Every doubted Produce is probed.

**Test.** `LateBatchStoriesTest.norDoesALargeOne`.
