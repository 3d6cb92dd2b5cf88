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

The disk writes twice what is copied, because `packs` merges its first packs. The job now times a move against the node that copied most,
as `move plan` already did.

**Wrong guesses.** That followers idle while they wait for their leader's copy, and that digests make a long tail. All five nodes copied
from the first second on, and at 60 MB/s six moves of 900 MB ended 1.1 to 2.5 s after the 15.2 s that the rate allows, their start included.

## Smoother reads

A paced read is paid for when it returns, so one allowance lets eight reads of 1 MB go at once. 3f60d78 pays in advance.
The live load's acknowledgement p99 in ms, alternating, with 900 MB moving to three nodes at 60 MB/s:

| Paid | | | |
|---|---|---|---|
| In advance | 108 | 61 | 64 |
| On return | 44 | 28 | 360 |

**Choice: on return**, which is simpler. The runs are too noisy to show a gain, and the controls' p99 ranged from 8 to 36 ms.

## Open: live latency

In one trained run on a quieter machine, 10 GB moved to three nodes at 100 MB/s under a quarter of `depot`, in 1.01 times what the rate allows.
The acknowledgement p99 was 92 ms against the control's 14, and the target is 1.5 times. The longest wait, 515 ms, came while the disk's
writes doubled, after 4 GB. That is the size at which `packs` merges a full pack, and merges are not throttled. It is a suspect, not yet tested.
