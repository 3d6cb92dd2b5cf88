# A move made Sarama and kafkajs groups skip messages on partitions with no commit

**Replaced since.** The earlier offsets that were given for the end, and their tests, [are gone](../forced-rejoins.md).

**Found by** the model tester of clients and connectors.

**How it showed.** Both start at the end by default. While each of 240 partitions got its first record during two moves, Sarama's groups
never got 36 to 49 of them, and kafkajs's 27 to 92.

**Cause.** Both rejoined when they were sent to a new coordinator, and kafkajs also for a new leader. A rejoin drops their
positions. They commit only what they have read, so they ask for the end again.

**Fix, first.** Sarama's heartbeats are forwarded, and its next commit is stored and then answered with `NOT_COORDINATOR`. That makes it look its
coordinator up with no rejoin (`GroupTraffic`). Nothing else moves kafkajs, kafka-go, or a Sarama member that commits nothing. So there are three rules
for every library that must rejoin.

- *Its rejoin is no rebalance* (`ForcedJoins`). A new generation failed the commits that were under way, so their records came twice.
- *It is handed nothing meanwhile.* Before the refusal, all nodes stop giving records to its name for 1 s. It would drop them, or fail to commit them.
- *It keeps its place* (`Rejoins`). Nodes note where such consumers fetch (`Places`). Before a member that has rejoined is told that it has no commit,
  the partition's leaders hear of it, and for 10 s they give its place for the end. Only a group that starts at the end goes by that, so no node has to know how it starts.

Groups of two, while 240 partitions each got a first record during three drains. One run each:

| Skipped, and given twice | With places for kafkajs alone | Now |
|---|---|---|
| Sarama 1.45 and 1.50, four groups | 2 to 11, and 0 | 0 and 0 |
| The same, groups that never commit | 15 and 36, and 0 | 0 and 0 |
| kafka-go from `LastOffset`, two groups | 9 and 19, and 0 | 0 and 0 |
| kafkajs, three groups | 0, and 4 to 6 | 0 and 0 |
| kafkajs with `readUncommitted` | 39 and 0 | 0 and 1 |
| kafkajs that never commits | 0 and 704 | 0 and 64 |

**What failed, or was rejected.**

- Places for every look-up of that name. A new group got older records, and `readUncommitted` could not be told from an admin client.
- Giving the place as a commit. The coordinator is not told whether a group starts at the end, so one that reads from the start could skip.
- Giving Sarama a namesake's place. It asks for the end even when it has a commit, and drops a commit past the answer. So its place goes by connection.
- Giving Sarama the offset of its last fetch. It had committed what that fetch brought, dropped the commit, and read a record twice. So its place is past what it was handed.
- Counting Sarama's 10 s from when its group left the node. If that was long before the drain, it rejoined just as its leaders changed, and skipped 7 to 9.
- The usual code for a commit that would rewind. kafkajs can send one as it rejoins, and then stopped for good. It is now made to rejoin once more.
- Leaving a node out of Sarama's Metadata, which moves it with no rejoin. By its source that also closes the connection of a producer, which 1.45 does not survive.
- Closing kafkajs's fetch, which makes it refresh with no rejoin. By its source it crashes if that happens at every broker that it knows.

**What remains.** A consumer that is paused or reads ahead has no true place: see [the next fix](paused-member-skips.md). Sarama has none of its own if the
partition has changed its leader in the last 2 s, so its rejoin waits up to 8 s for leaders to settle.
`KnownClientFailuresTest.aMemberThatCommitsNothingIsNotMadeToRejoin` is expected to fail.

**Cost.** A Sarama member that commits nothing holds a drain for 10 to 18 s, and `retire` for 60. These libraries' fetches take a lock for each partition, and a rejoin
a call for each one with no commit. Their deliveries pause for 1 to 4 s at a rejoin. A group that never commits can get a namesake's lower place, or that of the partition's last owner. For 2 minutes after a change, a leader that rejoins only to have
its own assignor run again gets no rebalance. Optional fields between nodes.

**Tests.** `LibrariesTest.aSaramaMemberIsSentOnByItsCommitAndNotByItsHeartbeat`, `RejoinTest` and `ForcedJoinTest`.
