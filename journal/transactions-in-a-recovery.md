# Transactions in a recovery

## The problem

`recover` and `abandon` give up the ends of logs, so they cannot keep a transaction whole. They must still show no aborted record, leave nothing open, and let no commit succeed afterwards that lacks a write.

## The rules

Each patch `recover-NAME` in `tools/sim/mutants` removes one. The failures are those of `TransactionLossStoriesTest` and `StoredTransactionsTest`.

| Rule | Patch | Without it |
|---|---|---|
| Batches beyond the log are folded by their headers | `ignore-stored-markers` | Aborted records are read |
| What is open at a hole in a store is aborted | `commit-across-a-hole` | The producer's next commit covers aborted records |
| Coordinators abort what is undecided in a partition before it goes on | `commit-what-lost-writes` | A commit succeeds without an acknowledged write |
| A rebuilt shard uses up the epochs of all its rows | `keep-old-producers` | An old client's commit is not fenced, and a new instance gets an epoch that partitions refuse |
| A recovered participant gets the row's last marker again | `forget-the-last-marker` | A commit is aborted there, though its coordinator knows better |
| No batch joins what was open at the loss | `join-across-the-loss` | An old client's next transaction can commit under the marker of its last |

## Options

All of these were only reasoned about.

| Option | Verdict |
|---|---|
| The coordinator compares its participants' legs at each commit | Routes are hints, so a planned move could abort a transaction, and every commit would pay. The command tells the coordinators instead, and waits for all that have a quorum |
| Abort all that is open in the recovered state itself | A survivor often lacks only the marker, which its coordinator still owes. And a partition could end in an aborted batch, which compaction would remove |
| Keep each row's latest run of commits, not only the last | It saves the front of one transaction in a partition that has lost all later ones, for more bytes in every write of a row. It was [built later](bugs/recover-aborts-earlier-commit.md) |
| Drop a rebuilt shard's rows | Their owed markers would go too, and a zombie could take its id back |

## Evidence

`scripts/simulate --kind torn` runs transactional applications through backups of different moments, wiped disks, lost journals and abandoned clusters. It has no other faults meanwhile.
Seeds 1 to 170 passed, and with the first patch one of the first three failed.

On real processes, librdkafka ran 366 transactions over a plain and a compacted topic, aborted every second one, and left one more open. Two nodes then lost their journals, and the third went back to after the 40th.
After `recover` a `read_committed` consumer got exactly the committed records and the right table, once on each store.
A first try got only those of the first 40. Nothing had made the stores write their buffers, and the rest was within what `recover` listed.

## What is left

- The list names only transactions that a surviving log has open. Those that began and ended on the lost disks are known by their offsets alone.
- A coordinator that has gone back aborts what it does not know to have committed, even if another partition has the commit's marker. Asking them all was not tried: partitions remember no outcomes, and an old client's marker does not name its transaction.

## Details that the manual leaves out

These are as of 0.11.0.

### What is torn

| Lost | What happens |
|---|---|
| A partition's latest writes | Undecided transactions that use it are aborted everywhere. Committed ones stand elsewhere. One that is open in the best copy is aborted there, unless its coordinator still knows of its commit. It remembers an id's last four unbroken runs of commits |
| Older records | A transaction that was open there is torn. Its earlier records [may be hidden](../docs/known-issues.md#impossible-to-fix) if many aborts are lost too |
| A `groups-N` | Its transactional producers are fenced, and must be created again. Whatever it does not know to have committed is aborted where it is still open. Its groups' pending offsets can be lost |

The list names up to 20 of the transactional ids that are open for each. It cannot name those whose transactions began and ended on the lost disks, so compare the outputs of every pipeline that uses a listed partition with its inputs.
