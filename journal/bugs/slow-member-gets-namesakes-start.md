# A member that was slow to begin could be given a namesake's start

**Found by** reading [the count of look-ups](go-start-at-end-skips.md).

**How it showed.** A Sarama or kafka-go member with a backlog is told that it has no commit, and delays its look-up. A consumer of its client id, outside any group, starts at the end of that partition.
The member is made to rejoin before it has begun, is given that end, and skips its backlog.

**Cause.** Look-ups and fetches name no group, so the partition's leader sees just what one member that starts at the end sends.

**Fix.** Except for kafkajs, which cannot be slow, the count is heeded only once the member has shown that it starts at the end. The connection of its heartbeats must begin to fetch
one of its partitions that has no commit, past the first offset (`StartWatches.onOwnFetch`). Sarama has one connection to each node, and one such setting for all its partitions.

**What failed, or was rejected.**

- Counting only look-ups within 5 s narrowed it, and no more.
- A commit as the sign that it has begun. Sarama's `Setup` can mark offsets and then wait, and kafka-go's `ConsumerGroup` lets an application begin each partition when it likes.
- Watching whether the fetches stop at the rejoin. The namesake may stop too, and the leader that saw them is the one that leaves.

**Cost.** kafka-go never fetches by that connection, nor does Sarama if its coordinator leads none of those partitions. Their starts are unknown again, as in 659b7cb5: one that starts
at the end skips what comes during a forced rejoin, where e295d360 guessed right. That is the more common story, but it loses half a second and not a backlog.
A Sarama group that shares its `Client` with another consumer of its partitions, which Sarama forbids, can still be misjudged.

**Tests.** `StartingPointTest.norDoesOneThatStartsJustAsTheMemberIsTold`, which was expected to fail, and those after it. Its twin, `oneThatFetchesOnlyByOtherConnectionsGoesOnFromItsStart`, now is.

**On real nodes.** Three Sarama 1.50 members waited in `Setup`, each beside a namesake at the end, while nodes got SIGTERM. Each got 30 of its 90 records on e295d360, and all 90 with the fix.
Three that began at the end got their 30 on both. That is one run each, on three nodes and six partitions.
