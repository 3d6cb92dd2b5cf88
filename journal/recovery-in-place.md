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

## Details that the manual leaves out

These are as of 0.11.0.

### Beyond the bound

Two commands give up data on purpose, and list their losses first. Neither splits a partition into two logs, even if it
is run several times at once or cut short.

[`baton recover`](../docs/recovery.md#if-most-disks-are-lost) gives up only what the lost disks alone held, and gives no new
record an offset that a lost one had. From a [backup](../docs/recovery.md#backups) that predates an earlier recovery, that holds
**only if most nodes' clocks are right, then and now**. It keeps all of the best surviving copy, whose end may never have
committed, and may stand under offsets that lost records had. Lost disks that turn up do no harm, unless **every** member of a cluster's
[control partition](../docs/architecture.md#the-control-plane) comes back on one, which is a cluster restored from backups.

[`baton abandon`](../docs/recovery.md#if-a-cluster-is-lost-for-good) carries on without a whole cluster. It
gives no new record a lost one's offset either. No other promise above holds across it. **A cluster that is only cut off** goes on
acknowledging writes, which are lost, so stop its nodes first.

### Corners of `recover`

1. If a lost disk can be found, start its node on it. Nothing is lost then, and there is nothing more to do. If the node has
   meanwhile run on an unmarked [snapshot](../docs/recovery.md#backups), its own disk counts as restored too: go on, and `recover` keeps its records.
2. Start every node of the realm, with its id and an empty data folder if its own is gone, on any machine. Make sure
   that no old process with that id runs. If the address has changed, the command tries the old one, and asks for `--stopped`
   unless it [can see](../docs/recovery.md#if-a-cluster-is-lost-for-good) that nothing runs there. It also waits until most nodes' clocks agree to a minute. A node whose copy of the catalog is old names one to ask instead.

- New records begin after a gap, at 5 million times the seconds since 2025, so a group's lag looks huge until it has crossed the gap. Older
  records that no disk holds become a gap too.
- Consumers and idempotent producers go on by themselves. Lost commits, deliveries of scheduled messages and deletions are undone, so some records come again.
- Records that outlived a bad journal are kept, even beyond the best copy. Its commits, scheduled messages and deletions of
  records may not be.
- Compacted records are rebuilt from any file that has them from before or after a pass, which can undo a key's deletion. That raises the
  [feature level](../docs/operations.md#the-feature-level) to 10. An entry of the list that says "unless" has yet to be searched for, and only a later one without it is a loss.
- If the catalog was recovered, every partition that is created from then on starts after a gap too, as it may have a forgotten one's
  name.
- A partition with no copy starts empty. A `groups-N` then collects its groups' commits from all other partitions, and until each has answered, requests for
  those offsets get a retriable error. A group that was deleted just before the loss can come back.
- If a lost disk turns up, its node may be started on it. It drops the records that were given up, so copy the folder
  first if you want those.

If **every journal** is damaged or gone, no node has the catalog. Stop the nodes, and treat their folders as [backups](../docs/recovery.md#backups), from step 2. Each then takes
back the store that it had set aside, which has a copy of its last checkpoint.

If you do not need a stopped topic, do step 2 and delete it instead.

Do not skip step 2. A node finds out by itself only if its files are copies that lie where the originals did, on the same machine or volume, or if a node
that has kept running, in any cluster, tells it within 2 s. **Otherwise a volume's snapshot looks like a loss of power, and a
copy on another disk like a move.** A cluster of those serves its old state, and gives lost offsets to new records.
Only [some consumers](../docs/kafka-compatibility.md#leader-epochs) notice, and the others skip those records.

### Corners of `abandon`

1. Stop the lost nodes for good. A cluster that is only cut off would go on acknowledging writes that are then thrown away.
   The command tries their admin ports, so run it from the clients' side of the network. It refuses if a node answers. A firewall
   can refuse a connection too, so it takes a node for stopped only if that port is free on its own machine. For any other it asks for your word: add `--stopped`.
2. Stop the applications. Start every surviving node, with an empty data folder if its own is gone. All must reach each
   other.
3. List the losses with `baton abandon LOST`, which changes nothing, and waits until that cluster has been silent for 10
   s. Keep the list. It says whether each copy was in step, or at least how many records it lacks and since when, as far as its leader had told it. Survivors forget that when they restart, and none can count what the lost cluster took after its last word. It has a row `(unknown)` if every survivor has restarted since, as nodes on [snapshots](../docs/recovery.md#backups) know of no later move.
   [Transactions can be torn](../docs/recovery.md#transactions-after-a-loss).
4. Run `baton abandon LOST --accept-loss`, then `baton move wait`. Every partition now serves from the survivor, and
   `LOST` is retired. A move between two other clusters goes on, with its hold. If that is not possible, as when it is
   paused, the command asks you to end that move first.
