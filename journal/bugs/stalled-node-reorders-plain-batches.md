# A node whose links timed out reordered and doubled plain batches

**Found by** a model's rerun of [an overloaded move](starved-node-doubles-plain-batches.md).

**How it showed.** Two Java 2.8 producers without idempotence wrote 2,400 messages a second, while a node was stopped with SIGSTOP. One run each:

| Fault | Before | After |
|---|---|---|
| Each of three nodes in turn, for 1.2, 2.5 and 5 s | 29 reordered | None |
| One of three runs for 80 ms in each 1.2 s | 3 reordered | None |
| The source of a move runs for 1 s in each 4 s | 54 reordered, 63 doubled | None |
| One of three for 14 s, with `retries=0` | 3 reordered | None, and 15 sends failed |
| One of three for 36 s, so that requests time out | 38 reordered, 35 doubled | 31 reordered, 6 doubled |

**Cause.** Peers take a node for down after 0.6 s of silence. When it ran again, each of these made a producer retry, or let a batch overtake.

| Cause | Fix |
|---|---|
| The link's reset lost the answers to forwarded batches, which could not be sent again | They are numbered and sent again. The leader runs each once, in order, and keeps its answer (`NumberedCalls`) |
| A batch that it had appended, and whose place went to another entry, got "unknown" | That proves that it is not stored, so it goes to the next leader (`UnsettledWrites`) |
| Later batches waited for earlier ones only once the route had changed | They wait whenever an earlier one is at another place (`BatchLines`) |
| Its links were down for a moment, so it closed all its clients | Producers that a close harms are kept for 1 s of its own running time |
| Its own stall used up the 2 s for which a batch is held | A stall does not count |
| The new leader did not wait for it | [It waits, or fences it](W5-pause-reorders.md) |

A starved node also kept such producers for ever, even with no link left. It now closes them after 10 s without links.

**Rejected.** Making each node an idempotent producer of the plain batches that it takes. Every refused batch would leave a gap, and the producer
table's limits would apply to clients that have no id.

**Cost.** A batch that was forwarded to a silent node waits up to 10 s, or 500 ms if that node has ended, and later ones of its partition wait behind
it. A cut-off node closes those producers 1 s later. Calls have new fields, which an earlier release is not sent.

**What remains.** A node that ends takes its answers with it, and after a stall of 10 s a retry comes behind later batches. A leader that is replaced
in its stall [needed more](replaced-leader-doubles-plain-batches.md).

**Test.** `PlainBatchesTest`, `BatchesInDoubtStoriesTest.plainBatchesKeepTheirOrderThroughAStallOfTheirLeader`,
`ConnectionTest.aPlainProducerOutlastsTheLinksThatAStallHasTakenDown` and `aStarvedNodeThatStaysWithoutLinksDropsItToo`.
