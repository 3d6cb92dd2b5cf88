# After a recovery, an offset may hold another record

A known issue, shown on real processes by the model tester of the operator's tools. **It is still open.** A leader was
cut off with a write in its tail. The others acknowledged another record at that offset, delivered a scheduled message,
and lost their disks. After `recover` the offset held the first write, and the message came again.

**Why no rule is always right.** Take two runs in which the survivor is cut off at the same instant. In one its tail had
reached the others, and was committed and read. In the other it had not, and was overruled. The survivor's disk is the
same in both. Keeping the tail in place is wrong in the second. Dropping it loses acknowledged records in the first, and
moving it behind the gap shows them twice. A delivery is alike: the survivor cannot know of it, and not delivering would
lose messages.

**What I considered, and did not build.** A leader that has not restarted knows that it never acknowledged its own tail,
so that tail could move behind the gap, at the risk of a duplicate. But a round that is cut short would leave those
records in the store, where the next takes them for committed, and keeps both.

**Of the same kind**, by reading. What was only in the lost journals cannot be worked out from a store. A store does not
know where DeleteRecords had put the start, so records may come back. A batch with scheduled messages is stored without its
producer, so if only a store has it, its retry is stored again.

The offsets and the scheduled messages are listed as at risk, and `LossesAreListed` checks the offsets.

**Test.** `RecoveryStoriesTest.noOffsetThatWasReadHoldsAnotherRecord`, expected to fail.
