# The history copy: where its time goes

**Problem.** `BACKLOG_MB=3000 scripts/measure history --rate 500 --partitions 12` seemed to copy 117 MB/s a node unthrottled, against a
target of 200, and a throttled move seemed to be released later than 1.25 times its bytes over the rate.

All runs here are on a busy 32-core VM, whose one disk all the nodes share, with untrained builds.

## Cause: the measure

The job divided the bytes evenly among five nodes. They lie in three zones, and a partition has a member in each, so the node that is alone
in its zone takes everything. Each node's `baton_history_copied_bytes_total`, read about every second in one unthrottled run:

| While | Each copies | The disk writes |
|---|---|---|
| All five copy, up to 1,505 MB each | 180 MB/s | 1.8 GB/s, and is about 95% busy |
| The lone node goes on, to 3,012 MB | 400 MB/s | 0.9 GB/s |

The disk wrote twice what was copied, because `packs` merged its first packs. The job now times a move against the node that copied most,
as `move plan` already did.

**Wrong guesses.** That followers idle while they wait for their leader's copy, and that digests make a long tail. All five nodes copied
from the first second on, and at 60 MB/s six moves of 900 MB ended 1.1 to 2.5 s after the 15.2 s that the rate allows, their start included.

Merges are now paced (below), so a short copy is written once. With 3 GB unthrottled, alternating, on a machine whose load was 50 to 120:

| Released after, s | | | |
|---|---|---|---|
| Before 0992a64 | 22.9 | 18.3 | 20.9 |
| At f2ebb7a | 12.3 | 14.5 | 12.3 |

That is 208 to 245 MB/s for the lone node, the move's start included. The later build also touches its heap in advance.

## Live latency

In one trained run, 10 GB moved to three nodes at 100 MB/s under a quarter of `depot`, with an acknowledgement p99 of 92 ms against the
control's 14. The target is 1.5 times. **It is still missed.** Four causes were removed, but no quiet machine was to be had to show their sum.

| Cause | Evidence | Change |
|---|---|---|
| Garbage | Verifying and merging read every block into a new array. With the copy's own arrays, a target freed 9.0 to 9.6 GB in a move of 1.5 GB | Blocks are read into native memory that a thread keeps: 4.8 to 5.3 GB |
| Freeing files | The disk discards at once. See the table below | Files shrink by 4 MiB at a time |
| Merges | Each copied byte was written up to three times, at full speed | They go as fast as the waiting runs and dead space demand |
| Bursts | One allowance let eight reads of 1 MB go at once, and a stall saved up 20 MB | A read is paid for in advance, and 50 ms are saved up |

A small C program wrote and synced 3 KB every millisecond, beside three threads that each wrote 100 MB/s. Its p99 in ms, alternating:

| | | | |
|---|---|---|---|
| Nothing is freed | 5.9 | 4.5 | 4.2 |
| As much is freed, 4 MiB at a time | 8.2 | 7.5 | 7.1 |
| 64 MiB at a time, as by deleting a segment | 34 | 44 | 37 |
| Nothing is freed, and the writers use `O_DIRECT` | 5.3 | 3.6 | 4.9 |

Paying in advance was first tried as 3f60d78, and dropped: p99 was 108, 61 and 64 ms, against 44, 28 and 360. In one more pair it was 255 against
146, both set by the cut-over to cold targets. After that, each second's longest wait was 14 to 41 ms against 12 to 132. So it is kept for
its smaller bursts, and not for a proven p99.

**What is left.** The cleanest run, of 2.5 GB with other builds beside it, had a p99 of 120 ms against 11. In the next, threads were sampled:

- **The disk that six nodes shared.** After the cut-over, each target's journal writer spent 5.3 to 5.7 s of 16 in spells of over 12 ms, mostly blocked,
  and the longest came on all three at once. With the data in memory it was under 0.1 s. Other work used that disk too.
- **The collector**, for 0.5 to 0.9% of the time, which is most of what a p99 allows. A copied byte is still allocated twice by its receiver, and twice by its sender.
- **The cut-over** to targets that have compiled nothing: the compilers were 44% of a target's CPU.

A move of 10 GB at f2ebb7a was released in 1.13 times what the rate allows, with no violation. The machine's load was 200, so its waits mean nothing.

**Wrong guesses.** Ten collections a second, each set off by a large array, looked like the cause. They came only with the flight recorder on, which
left 250 MB more on the heap. Regions of 4 MB changed nothing: pauses added up to 202 to 216 ms, against 150 to 226.

## One connection's worth

Real machines copied 66 to 85 MB/s a node, where one TCP stream carries 38: about two streams' worth. A node of three takes two thirds of its
bytes from its two peers, so three streams' worth is the most. Its eight reads were given out in order of arrival, so they gathered at whichever holder was
slowest, while the other links idled. Now there are twelve, and each goes to the holder with the fewest under way.

Six nodes on one machine, with `tc` holding each pair to 8 MB/s each way, moved 384 MB. The links allow 16 s, and the times include the start and the release.

| Released after, s | Before | After |
|---|---|---|
| 384 partitions | 31.1, 28.5, 29.8 | 20.6, 21.2, 19.9 |
| 48 partitions | 33.0 | 26.7 |

With few partitions, followers idle until their leader has copied a whole one. To go further a node needs more peers, or a second connection to each.
This has not been run on real machines.

## A backlog's reader

Three nodes freed 34 GB to serve 4 GB. A read gives at least one batch, so a Fetch answer with a few bytes of room left read a batch of every
other partition, and dropped each. It now stops when its largest batch would not fit again. The reader of 3 GB then took 19 s against 60, in one pair
at loads of 160 and 260, and no node freed more than about 2 GB.

## Connections of its own

**Problem.** History shared each link's one TCP stream, so a node copied at most a stream's worth from each peer, and a live message could wait behind 2 MiB of it: 55 ms at 38 MB/s.
The protocol loop also checked, encoded and parsed every batch, and Northwind's batches hold one record each.

The kernel here has no `netem`, so a small proxy stood before each peer port, with a round trip of 2.5 ms and 38 MB/s for a stream. Three nodes moved 745 MB of one-record batches to three others.
The old code then copied 72 MB/s a node, as it does on real machines, against 179 without the proxy. So the streams are the limit, and not windows, syncs or digests.

| Option | Verdict |
|---|---|
| A smaller window on the link | Shortens the live wait, and lowers the rate further. Not built |
| Pushing replies over further connections | A lost reply needs a reset of the link, or a timer. Not built |
| **The copier asks on a connection of its own, one for each read under way** | A failure is a closed connection, and the link is the fall-back that 0.1.0 needs anyway |

Batches travel in the store's layout. A reader thread fills the buffer that the socket sends, and the copier's loop adds it to its store with one look at the partition's maps.

| One run each, on a loaded 32-core VM | Before | After |
|---|--:|--:|
| Through the proxy, MB/s a node, with the release's 1 to 2 s. Only the first had live traffic | 72 | 170 |
| Without it | 179 | 155 |
| The holder's protocol loop, µs for a MB, by the profile | 1,700 | 100 to 150 |
| The copier's | 1,400 | 450 to 650 |

On an idle VM, old and new ran side by side through the proxy, at 60 MB/s a node under 3,000 live messages a second. The p99 over partitions of the longest write went from the control's 26 ms to 103 before,
and from 20 to 33 after. That is 1.7 times the control, so the aim of 1.5 is still missed. It is one pair: two more were cut off by a time limit that was set too tight.

The copier's loop still copies each byte once, into memory that these short runs touch for the first time. Whether real machines limit a stream or a whole machine is not known: this has not been run on them.

## Compressing once

**Problem.** Each of three `packs` replicas compressed the same history, and its loop copied every batch. Now a `packs` store takes the sender's blocks as they lie in its files.

`BACKLOG_MB=800 STORED_PARTITIONS=12 NEW_NODES=3 HEAP=1g TRAIN=no scripts/measure copy`, with JSON in large batches. Six nodes shared three cores of a busy VM, at a limit of 100 MB/s. One run each.

| MB/s a core, with the handoffs and idle work of all six nodes | de8584db | With blocks |
|---|--:|--:|
| To `packs`, first and second time | 39, 63 | 84, 133 |
| To `segments` | 70, 103 | 120, 168 |

The way to `segments` uses no blocks, so its gain of 1.6 times is other changes or the machine's noise. Blocks by themselves may so have gained only 1.3 times.
Of the CPU in the second move to `packs`, zstd took 12% to compress and 17% to expand, the compilers 15%, the transfer loop 10%, and the protocol loop 25%, with no hot spot.

- **The sender still expands each block to check its payloads.** Without that, two holders that each have one wrong batch in a chunk could no longer mend each other.
- **A long hole is split among idle reads** (`SideCopies`). With one stream of 38 MB/s, a partition of 300 GB alone takes over two hours. Only the simulator has shown the split.
- **Full-size packs for history were not built.** A pack would have to be readable while it is a draft, and each checkpoint's flush would close it anyway.
- **Files are not kept open for catching up.** With the checksum off the loop, `catch-up` read 727 MB/s against Kafka's 756, in one run each on those three cores, which the consumers shared.
