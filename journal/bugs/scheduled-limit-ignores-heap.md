# Scheduled messages filled a modest heap before their limit refused any

**Found by** the model tester of limits and guards.

**How it showed.** A node of 512 MiB died at 15 to 22 million pending messages, under a limit of 24 million.

**Cause.** The limit was fixed, and a checkpoint holds a partition's index up to four times over.

**Fix.** The index gets an eleventh of the heap, which at 2 GiB is the old limit, and a partition half of that. Messages
count from their admission, and not from the next recount. A node tells its leaders when it is full, since a follower must
fold whatever they append. Checkpoints [take less](full-partition-kills-checkpoint.md).

**Cost.** Heaps under 2 GiB take fewer pending messages.

**Test.** `BudgetStoriesTest.scheduledMessagesAreRefusedBeforeTheirIndexFillsTheHeap`.
