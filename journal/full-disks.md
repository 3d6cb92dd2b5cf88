# Full disks

**Problem.** One topic filled the disks. Every node halted on a failed write and could not start again, so the topic could not be deleted.
The journal had also reached 1.3 GB, against a documented 0.4, since nothing slowed writes while a checkpoint waited for the store.

## Who refuses

| Option | Verdict |
|---|---|
| A full follower stops taking entries | It then misses the `Trim` or the deletion that would free it, and the partition runs on two copies without a word |
| A ballast file, deleted when a write fails | It lets a node start, but only after it has crashed, and the flood takes that space too |
| **The leader refuses while any member that is up says that it is full** | Chosen. Every envelope already carries the sender's standing, and entries without records still flow |

Refusing for full *shadows* too was the first idea. But a move is one way out of a full cluster, and its source shadows the target until the
release. So a full node folds in, without storing, whatever had committed before it arrived. That leaves the same hole as a snapshot. It also
covers a member that comes back full and is sent 256 MB to catch up.

## How much reserve

Polling twice a second misses 500 MB at 1 GB/s. So the disk is measured after each of the store's writes, and what is unwritten counts as
used. Everything that can still grow after that is sized as a share of the reserve, which is what makes one rule fit 500 MB and 5 TB.
A pack must be small enough to be rewritten inside the reserve, or a deleted topic that shares packs with others frees nothing.

## The journal

Holding back answers at twice the checkpoint interval is not enough: a quorum does without its slowest node, which goes on receiving. An
eighth further on, a follower declines entries and a leader refuses writes. The follower's refusal waits behind its held answers, so the
resend comes exactly when there is room, with no timer.

**Wrong guess.** We counted the journal as its records and two and a half files. On a 500 MB disk it reached 43 MB where that gave 36, because frames
of 4 MiB overshot files of 3 MB, and recycled files kept their size. Frames of an eighth of a file still gave 40.5 MB: a file
also grew while the next was not ready. Now the writer waits for it. The next run gave 46 MB: a checkpoint copies the uncommitted entries, and the journal was
allowed 8 times the last checkpoint, so a burst in flight counted as state.

## One full member is a minority's fault

The choice above had a price: one full disk stopped all its partitions, where one *dead* disk stopped none, and `status` called them available.

| Option | Verdict |
|---|---|
| The full member acknowledges records, and does not store them | An acknowledged record could be on one disk |
| It acknowledges nothing | With another member down, the `Trim` that would free it has no quorum |
| Acknowledgements that count for some entries and not for others | A second quorum rule |
| **The leader sends it only what has committed, while the others make a quorum** | Chosen (`FullDisks`). To Raft it is a follower that lags. With no such quorum, the leader refuses records and sends it everything |

A leader must store what it takes, so it hands over while its disk is only low. That mark got a hysteresis, or the balancer would have handed the lead straight back.
`min.insync.replicas` does not count a full member. The member's journal still takes every entry, inside the reserve.

## Details that the manual leaves out

These are as of 0.11.0.

### Margins

A node keeps a **reserve** for starting, elections, commits, deletion and retention: a fifth of a small disk, and
otherwise 1 GiB plus half a percent of the disk, up to 16 GiB. That is 6 GB of 1 TB.

A node gets a partition only if all its history fits, beside the copies still to come and a margin for growth: an
hour's writes as far as retention keeps them, but from a sixteenth to a quarter of the size. Otherwise the partition
stays where it is, or stays degraded, and `baton status` says so. Disks may differ in size, and are filled to equal shares.

A node refuses to start if its journal is not where the setting says, or if one disk is a copy from before the other's last checkpoint.
