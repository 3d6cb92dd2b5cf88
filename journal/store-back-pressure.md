# Back-pressure from the store

**Problem.** While the store is over its budget of unwritten records, the journal holds back its answers. That paces a
history copy, but live acknowledgements wait in the same queue.

**Wrong guess.** The first version (2e29ce3) gave room back when a write ended, and synced inside that write. We took the budget
for a rare safety net. But an unthrottled copy sits at the budget all the time, so each wait was a whole write, and for `segments`
1,200 fsyncs more.

**Now** room comes back in 32 steps as a write goes on, and a flush syncs beside later writes. The budget went from 64 to 32 MiB, because
a write under way now holds memory outside it.

`StorageBenchmark.journalDuringACopy` adds 4 MB over 1,200 partitions, asks for a flush and waits for the journal, 500 times. Three
alternating runs on a busy 32-core VM, in ms:

| | p50 | p99 | max |
|---|---|---|---|
| `segments`, before | 1.1 to 1.4 | 808 to 1,154 | 1,031 to 1,455 |
| `segments`, now | 6.7 to 7.3 | 28 to 84 | 81 to 181 |
| `packs`, before | 0.7 to 0.9 | 83 to 86 | 239 to 397 |
| `packs`, now | 6.8 to 7.8 | 28 to 35 | 173 to 333 |

The wait is spread out, not gone, and the maximum for `packs` hardly moved; we have not found its cause. To remove the wait, a copy needs
its own signal to pause, at a lower mark than the one that holds back the journal.

## The hold is a last resort

The hold withheld every durable action: votes, control, the catalog, and the probes that time the disk. So a store that was behind passed for a dead
disk, and its node stood aside. Now `whenDurable` follows the real sync alone. Only acknowledgements of records and commits use
`whenDurableAndCaughtUp`, with whatever follows them in the same term of the same partition, so that a leader gets them in order.

`Journal.backlog` rises evenly from 0 to 1 before that, so that the port can slow writers first. It starts at 11/16 of the store's budget. A write starts
at 8/16 and copies stop at 9/16, so they yield before live writes do. For the journal it starts a quarter of an interval after a checkpoint is due.

Group shards are never held, so only their own budgets limit what they add to a journal whose checkpoint is stuck.

## A checkpoint had too little time

In runs that fell behind with idle cores, the stores' threads were the busy ones. A checkpoint starts at 128 MiB of journal, and must write and sync as much. With a limit of 256 MiB, the port
went below a node's share of the reference load about 92 MiB later, which is 1.5 s. So the store could be busy only 70% of the time, and one slow write stalled the clients.

| Option | Verdict |
|---|---|
| Rarer checkpoints | Not built. Every restart would replay more, at about 80 MB a second on real machines |
| A higher limit on every disk | It would not fit a full disk's reserve |
| **256 MiB more while the disk has free space** | Kept. Only a store that is behind uses it |

`scripts/measure share --rate 130000 --warm-up 18s`, timed for 12 s, on a 32-core AMD EPYC virtual machine, in this order:

| Limit, MiB | Acknowledgement p50, ms | p99 | Worst wait | The stores' CPU for a message, µs |
|--:|--:|--:|--:|--:|
| 256 | 101 | 1,372 | 3,905 | 15.4 |
| 512 | 48 | 108 | 299 | 8.0 |
| 256 | 34 | 178 | 375 | 7.8 |
| 512 | 52 | 112 | 290 | 7.9 |

The first row is no fair comparison. It was that machine's first run, and its page cache was probably memory that had never been touched. The median rose, with the protocol loop at 98%.

**Not settled.** A narrower window of write-back, and sending indexes through it, ran on a machine that lost a tenth of its CPU, and showed nothing clear. An fsync for each file in place of `syncfs` fell seconds behind.
`segments` still has one writer, which limits a node next.
