# Consumers that read a backlog killed every node

**Found by** the model tester of the core.

**How it showed.** 300 consumers with default sizes read old records. All three nodes ended with `OutOfMemoryError`.

**Cause.** A fetch started up to 8 MiB of reads, and counted them only once they had come back. So the heap had to hold
all lagging consumers' reads at once.

**Fix.** Every read for a client first takes a loan of one `ReadRoom`, a sixteenth of the heap, and waits in one line
for all client loops. The loan lasts until the answer is written.

- The store takes each payload's array from the loan (`ReadMemory`), and stops at the first that does not fit. So the
  bound needs no guess at a batch's size. A read whose first batch did not fit goes to the head of the line.
- A poll waits for room only while it holds none. One that holds some, and waits for `fetch.min.bytes`, answers when the
  room is full. One whose answer would lie behind another request's reads nothing until that is written.
- After 2 s and its own wait a fetch is answered empty, and its connection keeps its place.

**The same mistake elsewhere.**

| Where | Now |
|---|---|
| Answers that were ready, Metadata's too, went to direct buffers whatever clients had left unread | Large ones wait in `Connection.write`, and all requests with large answers wait to start |
| An unsent rest of 60 kB could keep a buffer of 8 MiB | `SendQueue` copies a rest that is under half of its buffer |
| Fetches without a session take 16 times their size in objects | They count against an eighth of the heap |
| A session gathered unknown topics' names, and each answer repeated them | It ends at 64 KiB of them |
| 2,000 clients that asked for all of 4,000 topics had their answers built at once, and the node fell silent | Such Metadata counts as more work. Listings of log folders, groups, ACLs and users count 8 MiB each |
| Requests in flight, unread answers and sessions had fixed limits | They follow the heap |

**Options that failed on paper.** Charging `max.message.bytes` for each read is wrong once that has been lowered.
Retrying a refused read while its poll keeps other loans can deadlock. `SharedBytes` has a line for each loop, and
those race, so one loop could starve.

**A mistake on the way.** An answer that was dropped, as after a revocation, kept its loans for ever.
`RevocationTest.recordsThatWereReadInVainGiveBackTheirRoom` shows it.

**At ten times the size.** With heaps of 256 MiB, 3,000 consumers read 25 GB in 20 s. None lost its connection, and the
one that got least had 97% of the median.

**Cost.** Under contention answers are 256 KiB or one batch, and a consumer of batches over 16 KiB waits behind those
that catch up. A batch that is larger than expected is then read twice.

**Tests.** `ReadRoomTest`. `MisbehaviourTest` now crowds the node with unread answers, since waiting polls no longer can.
