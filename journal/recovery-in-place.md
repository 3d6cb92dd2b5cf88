# Recovering in place, behind a gap

## The problem

A leg that has lost two of its three disks has no quorum, and never will. That is right, as the third may be behind. But nothing could end it: the third
copy was stranded, and with it a share of all groups, upgrades, moves and the topic's name. The only way out was to switch the healthy node off too and
`abandon` its cluster, which in one run threw away 1,191 of 3,000 records that a healthy disk held.

Three things make the way out hard. The lost disks may have gone further than any survivor heard. They may turn up again. And the catalog and control,
which would record and order the work, may be among the losses.

## What happens to the lost offsets

| Option | Verdict |
|---|---|
| Use them again, as Kafka's unclean election and `abandon` do | A consumer that had read them skips as many new records, silently unless its library checks epochs. Worse, a disk that turns up holds other records under live offsets. Erasing those must outlast journal replays, tombstones and files that come back after a crash. Each of three designs for that needed a new mark on the disk and a checkpoint before the node could take part |
| Fill the range with an empty batch, as compaction leaves | The core would have to build Kafka batches, a batch spans only 2^31 offsets, and the old disk's records still collide with it |
| Leave a gap, and go on at a multiple of 10^12 | Chosen. Old records lie where nobody looks, so dropping them need not be durable. Every client already copes with gaps |

The end offset stays before the gap until a record follows it. Otherwise a tool that reads up to the end would never get there.

A gap of 10^9 would look less odd, but a survivor that has been behind for 28 hours at 10,000 records a second would overrun it. The price of any gap is that lag
in offsets is meaningless until a group has crossed it.

Once histories could have gaps, a second loss went away. History that no disk held used to take everything before it along, to keep offsets dense. A `WriteOff`
now cuts the chunk to the batch, with digests from the disks that hold each part. Digests are sums, so a move's report still adds up.

## Keeping the old disks out

| Option | Verdict |
|---|---|
| Trust the operator that absent nodes are dead | Two nodes that are only cut off are a majority, and go on acknowledging. So every node must be up, blank if need be, which proves that the named incarnations have ended |
| Rely on the survivor having left the old leg | Restarted members need all three, so this stops two old disks. It does not stop a later leg that the survivor never heard of, nor one of which every disk turns up |
| Refuse any disk from before the recovery | A survivor that crashes in mid-recovery looks the same, and it holds the only copy |
| Raise the floors first, 1,000 legs above all that is known | Chosen. Nodes read their floors before they vote anyway. The copies are compared again behind the fence, so even a needless recovery loses nothing |

Each attempt raises the floor afresh. Reusing one that stands would save a write, but it may belong to a recovered leg that was then lost whole.

## A store that is ahead of its journal

Others can commit a batch before this node's journal has synced it, and the store writes it regardless. One seed in 100,000 crashed the only survivor in that
window, and `recover` gave up a record that its disk held.

| Option | Verdict |
|---|---|
| The store waits for the journal before each write | Ten lines, and the usual rule. But it keeps no more: the record is lost all the same, only honestly. And it ties the store to the journal's queue. With every disk slowed to 200 ms, nodes were shuffled in 10 of 30 seeds, against 5 |
| Erase what the log does not explain | The same loss, and nothing to pay |
| Read the store beyond the state, and keep what is there | Chosen. It costs nothing until a recovery. It also shows where a deposed leader's tail was overruled. The producer table does not know these batches, so a retry of one is stored again, as a retry of a lost batch is |

## One procedure for `recover` and `abandon`

The two grew apart, and their bugs came in pairs, or struck [only the one that lacked the other's fix](bugs/abandon-halts-on-backups-store.md). The aim was one planner and one executor.

| Part | Result |
|---|---|
| The next state | One builder, `RecoveredState`, and one way to adopt it. `NextLeg` holds the three things in which the orders differ: the leg's number, the former holders, and whether a partition with no copy begins with a gap |
| The steps | One executor, `RecoveryRound`: claim, survey, abort, restart and write off. Both describe holes as `IncompleteHistory`. 60 seeds each of `abandon`, `recover` and `revive` had the same traces before and after |
| The plan | Still two: `LostPartition` and `StrandedPartition`. Not tried, for the reasons below |

One planner would send one kind of order. But the node with the best copy may run the last release, which would carry out a `Recover` into another cluster without recording the crossing, and would erase nothing on other nodes.
So the `Salvage` order has to stay for as long as that release can be a survivor, and a common planner would be a third one. The lists that operators read also differ, and are part of the admin API.

## Wrong guesses

- That a replica may vanish for one sync while its recovered state goes to disk. Without control the node had no floors, and took a seal as a shadow would. Without the
  catalog it had no topics. The old state now lasts until the new one is durable.
- That erasing an old disk's rivals of the tail was the end of them. Its journal replayed them over the kept records, and the node could not start.
- That the recovered snapshot should vouch for the tail. A replay then folded it in as if it had committed.
- That the survivor's committed state is the best copy. A follower hears of a commit after the producer does, so the last acknowledged write is nearly always in
  its tail. The tail is kept, which has a cost: if the survivor was a deposed leader, an old disk holds other records there. That one case still erases.
- That a node's status would show the trouble. On real processes the command asked a blank node, which said "0 partitions, 0 unavailable".
- That producers would sort themselves out. Past lost batches they got a sequence error after 10 s, which librdkafka takes as fatal. A batch that the connection
  shows to be the producer's oldest now resumes its sequence. Taking any batch would let one overtake its predecessor, which would then be dropped as a retry.

## The design as built

`recover` needs every node up, so that no unheard node has a better copy. It first raises the floors above every leg
that the lost disks can know of, so that they cannot serve if they turn up. Every counter, offsets included, then leaps
past what those disks can have reached (`RecoveredState`). The leap goes by the middle of the nodes' clocks, so it passes earlier ones that no disk
knows of. The catalog remembers the highest, so it passes the others whatever the clocks say. A recovered catalog may have forgotten any
partition, so each new one starts with a leap too (`RecoveryJumps`).

Before a partition goes on, coordinators abort what is undecided there (`RecoveryRound`). Aborts beyond the best log are found in the batches' headers (`StoredTransactions`).
