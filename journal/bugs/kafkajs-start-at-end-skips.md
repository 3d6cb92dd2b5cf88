# A stop made kafkajs groups skip where they had no commit

**Found by** the measurements of [forced rejoins](../forced-rejoins.md).

**How it showed.** Six default kafkajs groups started at the end of 60 partitions, each with an old record. Each partition got one more while three nodes got SIGTERM in turn.
The three groups that were reading skipped 2, 3 and 3 records, and the three that were paused 49 each.

**Cause.** A member that rejoins asks for the end again. The coordinator had logged the first end, but could not give it to a member that might start at the earliest offset.

**Fix.** We had thought that no request shows which it is. But kafkajs asks only for the offset that its topic is set to start at, and sends all but fetches to a node by one connection, which no other
consumer shares. So a ListOffsets on the connection of its join is its own. The node tells the coordinator (`MemberStarts`), which logs that for the member's partitions of the topic. After a rejoin, OffsetFetch gives it their logged ends.
Those are now stable offsets, as kafkajs starts before any open transaction. No ListOffsets gets a false answer, and no namesake counts.

That misses a member whose coordinator leads none of its partitions. But every look-up passes a barrier at the leader, which now notes the time of the last for each end (`BoundLookups`). By its second heartbeat
after an OffsetFetch, kafkajs has made its own. If the partition was asked for its end in that time, and by nobody for its start, the member starts at the end. This needs level 10, as earlier releases do not say which end they ask for.

In the same run no group skipped a record or got one twice. Nor did three paused groups of the same client id that started at the earliest offset.
Of 16 paused groups on one partition, a stop 12 s after their start made 4 skip with the first rule alone, and none with both. A stop after 4 s made 5 skip even so.

**What the fix broke.** A model tester of writes reset a group to the end, which then committed nothing. The reset counted as a commit, so it read all 500 records again at each stop. Only a member's commit
in the generation now lifts the limit of 100. A member with `readUncommitted` was sent back to an open transaction's start, so its look-up no longer counts.

**Since then,** [a count of look-ups](go-start-at-end-skips.md) has replaced the timed rule. That entry says what remains.

**Cost.** One more barrier and one more write to the shard for each member and topic. A kafkajs group that never commits can now get up to 100 records of a partition twice at a rejoin where that had older records too.

**Tests.** `StartingPointTest.soDoesOneWhoseOwnConnectionHasShownThatItStartsAtTheEnd` with the two after it, and `RejoinTest.itsCoordinatorHearsThatKafkajsStartsAtTheEnd`.
