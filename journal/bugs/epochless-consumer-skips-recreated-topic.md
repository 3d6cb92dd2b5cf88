# A consumer without epochs skips in a recreated topic

**Open. Found by** reading what [the fix for other consumers](recreated-topic-equal-epochs.md) left.

**How it shows.** A consumer keeps its offset in a deleted topic, and reads on from there if the new topic of that name has reached it.

**Why it is open.** Its fetch has a name and an offset, as has that of a consumer which has read the new topic that far. A node could tell them apart only on a connection that had read the old topic too.
Even there it could say nothing but `OFFSET_OUT_OF_RANGE`. A consumer that starts at the latest offset then goes to the end, and skips more than it does now.
Starting the new topic above the old one's offsets would do the same.

**Test.** `EpochlessConsumerTest` shows it.
