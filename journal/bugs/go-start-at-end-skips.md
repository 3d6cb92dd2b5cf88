# A stop made kafka-go and Sarama groups skip where they had no commit

**Found by** the measurements of [forced rejoins](../forced-rejoins.md). Model testers of writes and of moves found the two faults in [the fix for kafkajs](kafkajs-start-at-end-skips.md).

**How it showed.** Sarama 1.45 and 1.50, kafka-go and kafkajs each ran six groups on 25 partitions with an old record, while three nodes got SIGTERM in turn. Each rejoin was drawn out to half a second, and a partition got a record in it.
Three groups of each library started at the end. Three more shared another client id: one started at the end, and two at the earliest offset, and handled nothing until the stops were over.

| Build, one run each | Of the 12 groups, skipped | Of the 4 with such namesakes | Of the 8 with a backlog |
|---|---|---|---|
| 659b7cb5 | 8, of 31 records | 2, of 7 records | 0 |
| With this fix | 0 | 2, of 6 records | 0 |

No record came twice. The second run began 20 s later after its cluster's start, when the coordinators had settled.

**Cause.** Those libraries ask for both bounds, so only their first fetch shows where they start. A fetch names no group, and every rule that we had tried took a paused member with a namesake for one that starts at the end.

**Fix.** The leader counts instead (`BoundLookups`). A coordinator announces each member before it answers its OffsetFetch. Nodes report each look-up, and the first fetch by the same connection.
Once a client id has made as many look-ups as it had members announced, and each went on at the end, all of those members did. The coordinator asks for that from 0.5 to 32 s later, and logs the offset (`StartWatches`).
A look-up that nobody announced, and that does not go on at the end, takes it back.

This replaces the timed rule for kafkajs, and needs no feature level: a look-up at an earlier release leaves the count open. It logs the end that the member was given, so `readUncommitted` is covered too.

The limit of 100 replayed records is now lifted by a consumer's commit of any generation, and never by a reset. Learning a partition's end no longer forgets that the group commits.

**Wrong guess.** A first version watched only members that had synced with the same coordinator. Two Sarama groups began just as theirs changed, and skipped 6 records each.
In its three runs a kafka-go group also skipped one record twice, and a kafkajs group four once. That fits a coordinator that changed before it had asked.

**What remains.** The start stays unknown, and the member skips as before:

- if it was paused before its first fetch, which Sarama allows. It has then sent just what a member with a backlog sends;
- if a consumer of its client id starts elsewhere in that partition at the same moment, or outside any group within 32 s;
- if the partition's leader or the coordinator changes in its first second or so;
- in a group that has never committed on the topic, if over 100 records of the partition have come.

The rule can be wrong in one case. A member with a backlog delays its first look-up, a consumer of the same client id starts at the end of that partition outside any group or reconnects there, and the member is made to rejoin.
If it had not begun by then, or only after 32 s or a change of leader or coordinator, and has no commit there, it skips its backlog.

**Since then,** that case [was closed](slow-member-gets-namesakes-start.md), which cost kafka-go and some Sarama members their starts, and an earlier generation's commit [counts for less](kafkajs-set-offsets-rereads-all.md).

**Cost.** For these libraries, two more barriers for each partition at each join, and up to six where it has records and no commit. A Go group that never commits can now get up to 100 records of a partition twice.

**Tests.** `StartingPointTest.oneThatBeganAtTheEndOfOlderRecordsGoesOnFromThere` and those after it, and `RejoinTest.theLeaderHearsWhereAMemberStarts`. `soDoesOneThatWasPausedBeforeItsFirstFetch` is expected to fail.
