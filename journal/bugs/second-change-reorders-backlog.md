# A second change of leader reordered a backlog

**Found by** the load of [an earlier bug](recompression-reorders-in-move.md): librdkafka without idempotence, 10 to 30 s ahead of six nodes that share two cores, in a move.
0.11.0 reordered it in 3 of 3 runs, 17 to 21 times each.

**Cause.** Overloaded nodes [hand leads on](../shedding-leads.md), and the balancer hands them back. So a partition now changes leaders again, 4 to 20 s later,
while the first backlog is still being read. librdkafka's log showed four ways to go wrong.

| Cause | Fix |
|---|---|
| A connection with a held batch was awaited for only 2 s, lest two nodes wait for each other. But its hold was often older than the question, with the asker's earlier batches unread behind it | Each hold and each question carries the time of its change of leader. A connection is awaited if all its holds are older. Both nodes compare the same two numbers, so these waits form no cycle by themselves |
| When the partition moved on once more, its former leader assumed that it might have led unawares. It gave the rest of the backlog a later epoch | Bytes that arrive while a question is open keep the epoch of that time (`Leftovers`) |
| When the partition came back, the rest of the backlog was taken for new batches, and waited for the leader in between | The same |
| Bytes that were still in the producer's own socket then could not be told from new ones | A leader hands no partition to a node whose confirmation for it has been open for a second (`Handoff.awaitsBacklog`) |

**Runs that reordered.** With the first fix, 2 of 4. With the first three, 2 of 6, both by the fourth cause. With all four, 2 of 8, so the fourth's gain does not show in so few runs. Each of these stepped back once or twice.

**Wrong guess.** The first cause seemed the only one, as it explained 20 of the 21 steps back in the first log.

**Rejected.** Ordering the holds by each node's own view of the routes. Two nodes can see two changes in opposite orders, and would then wait for each other for 48 s.

**Cost.** A lead returns up to a minute later to a node with a backlog, in a drain too. Every 50 ms, each open question looks at each awaited connection with its client id, which can take a system call. At first it did so every 2 ms. With 2,000 questions and 40 connections, the median request of another client then took 55 to 65 ms, and now takes 4 to 7.

**What remains.** The partition can still go back to a node with a backlog, and batches that have not reached that node by then are overtaken. The logs of those runs show such a return.
The fourth fix needs an open question. Probably there was none, as the leader in between had a backlog too, or the producer's metadata was seconds old. An election ignores it as well.
The next thing to try: a node says in its state that it has a backlog, and gets back no partition that it has lately led.

A second reader found three more limits.

- **A cycle can still form**, with the wait of a later epoch for an earlier one's held batch. The partition must return, and the two changes' times must disagree with their epochs, by a fast clock or a late route. It ends after 48 s.
- **Under TLS, the backlog's last batches can be taken for new ones**, as positions count encrypted bytes and the buffer plain ones. With new batches right behind it, 630 of 700 tiny ones kept their place, and 300 of 300 of 1 KB. Without TLS all did.
- **`Leftovers` forgets a stay only at the connection's next batch for that partition**, or at its close. So it keeps an entry for each change of leader during which the connection had a backlog.

A question from 0.11.0 has no time, and gets 2 s as before.

**Tests.** `UnreadWritesTest.aBacklogBehindAHeldBatchIsAwaitedOnlyByALaterChangeOfLeader`, `aBacklogKeepsItsPlaceThoughItsPartitionComesBackBeforeItIsRead` and `orMovesOnOnceMore`,
and `DrainStoriesTest.aLeadReturnsToItsNodeOnlyOnceThatHasReadItsBacklog`.
`soDoesThePartOfItThatHasNotArrivedByThen` and `norByAnEarlierEpochOfTheHeldPartition` are expected to fail.
