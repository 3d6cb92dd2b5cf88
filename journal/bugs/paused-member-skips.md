# A paused member with no commit skipped records in a drain

**Replaced since.** The earlier offsets that were given for the end, and their tests, [are gone](../forced-rejoins.md), and with them what is said below of namesakes. kafkajs has [another fix](kafkajs-start-at-end-skips.md).

**Found by** reading what [the fix for rejoins](move-skips-uncommitted-partitions.md) left open, and then shown on real processes.

**How it showed.** Ten groups of kafkajs, kafka-go and Sarama 1.45 and 1.50 started at the end, and were paused. Each of six partitions got two records, and a minute
later each node was drained. Every group skipped all the records of its paused partitions.

**Cause.** A place was only where a name had lately fetched, in one leader's memory. A paused consumer has none, and one that reads ahead has one past its position.

**Fix.** A member asks for the end only after it has been told that it has no commit. So before it says that, the coordinator logs where the topic's partitions end,
once in a generation (`StartingPoints`). No position of that generation lies below those offsets, whatever leads or restarts later. A member that rejoins is given them for
the end (`OwedStarts`). A place still counts where the group has never committed on the topic, unless it is kafka-go's, which drops what it has read ahead.

In the same run no group then skipped a record, or got one twice. A first version had missed kafka-go with a client id of its own, which asks for the end before it shows what it is.

**What was rejected.**

- *The starts alone, with no places.* That never skips, and is one rule. But a group that never commits would read its whole generation again at every change of leader,
  and a Sarama member that keeps its offsets elsewhere would drop them, as they lie past the end that it is told.
- *The start as a commit.* No node knows whether a group starts at the end, so one that reads from the beginning would skip.
- *Places that never expire.* A paused consumer's looks like that of a partition's former owner, and is lost when its node restarts.
- *A start after a leader has failed.* A crash would replay a generation to every group that never commits. Kafka gives the end there.

**What remains, and why.** A node cannot see what an application has handled, if it commits nothing. So for a library that reads ahead, each answer either skips or
doubles: kafka-go gets records twice, and Sarama can skip what it had queued. A look-up of the end names no group, so a namesake's place or commit can stand in for
a paused member's start, and a kafka-go namesake waits up to 10 s for an end that reaches its commit. kafkajs with `readUncommitted` asks as its admin client does, which must get the true end. Earlier releases log no starts.
`RejoinTest.aPausedMemberThatNeverCommitsIsToldFromItsNamesake` and `aMemberThatNeverCommitsGetsNothingTwice` are expected to fail.

**Cost.** For these libraries, a barrier at each partition of a topic and one write in each generation that finds no commit, and up to 2 s if one of them is down.
Starts are left out once a shard is half full. A group that never commits reads its generation again if it was paused, or is kafka-go. New keys in a group shard,
which earlier builds ignore, and optional fields between nodes.

**Tests.** `StartingPointTest`, and `RejoinTest.aPausedMemberIsGivenWhereItStarted` with the two after it.
