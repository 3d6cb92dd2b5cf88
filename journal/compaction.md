# Compaction

## The problem

Streams' tables, Connect and Schema Registry need `cleanup.policy=compact`. Kafka has each replica clean its own files. Baton
cannot: a move's proof, `verify` and repair all rest on digests of chunks that are the same on every replica. And a store never
replaces a batch: what is removed may return after a crash.

## Options

| Option | Verdict |
|---|---|
| Rewrite in place | In both stores, removed batches came back after a restart, and their replacement was then ignored |
| Each replica rewrites, and the log has the digest | Two builds need not compress to the same bytes, and a replica with holes must copy anyway |
| Each replica cleans when it likes, with a digest of live keys | It cannot find or repair one damaged chunk, and a tombstone must wait for every old disk |
| **The leader rewrites into fresh slots, all copy, and one entry swaps** | Chosen. It costs a copy over the network, and it pauses while a member is down |

The first was tried in a test, and the next two were only reasoned about. Most rules came from a model that ran 200,000 random
histories. [The architecture](../docs/architecture.md#compaction) lists them.

## What changed from the first design

- **Cleaned chunks are also a `History`, by address, whose gaps are the dead slots.** The plan was to teach some ten classes
  about slots. With this view, copying, scrubbing, releases, the census and disk sizes needed a line or two each, or none.
  Gap look-ups had to become logarithmic, as there is now a gap for each chunk.
- **The checker compares its own selection with the bytes that it has copied.** A sum that the leader reports would miss damage
  between the leader's selection and its checksum.
- **A tombstone's time is an entry of its own, `Mark`.** A time in the `Swap` would be taken before that commits. If the leader
  pauses in between, consumers read the old value for longer than the tombstone's time allows for.
- **Read leases.** "An old disk never serves its old chunks" was not true: any replica serves reads, and one that is cut off does
  not know that it is behind. Making tombstones wait for every replica would let one dead standby keep them for ever. So a
  replica serves only within a lease. The price is that a compacted topic cannot be read for long without a quorum.
- **A chunk has an address, not a slot number,** so a write-off or a recovery can keep part of one.
- **Slots jump with the log's index,** whose upper half is the time of the last recovery. A leap stored by `recover` would be a new
  field below feature level 7, which earlier builds drop, and replicas would then differ. That needed 35 bits for slots, so a
  chunk spans 2^27 offsets and not 2^31. It assumes under 16 slots a second between two recoveries.
- **`Cut` comes before `Clean`.** Splitting the open chunk by subtracting digests would leave its rest with a highest timestamp that
  may be of a removed record, and the search for the highest timestamp would find nothing.
- **A leader looks on a timer,** every 0.5 to 5 s, and not after each write. Other topics have no object and no timer.
- **A key map is freed when the last offer is written,** not at its swap. A swap may wait a second for flushes, and a node with a
  thousand small compacted partitions would clean one a second.

## Wrong guesses

- **"No pass while the leg is unreleased."** A full member skips records, restarts, and cannot copy them back for lack of room. So its
  leg is never released, and the pass that would free its disk never runs. 1,200 seeds passed, since they heal disks before they
  demand progress. Reading the rule beside `Copier` found it, and a story confirmed it.
  The rule protects former and planned members, so it now names only those. A full member with holes still blocks both the
  release and compaction if the partition has a former member.
- **"Wall clocks are enough for tombstones."** 10 of the first 150 seeds never became clean, and all passed once dates in the future
  aged by monotonic time (`Ages`).
- **An offer's limit on bytes was never counted down.** No story had more than one offer in a pass.

## Evidence

The three `Compaction*StoriesTest` classes have 46 stories. Each of the 15 `compaction-*` patches in `tools/sim/mutants` makes at
least one fail. These seeds ran with `Simulation.COMPACTING_SHARE` at 1:

| Seeds | Code | Swaps | Failed |
|---|---|---|---|
| 1 to 150 | Before `Ages` | 1,443 | 10 |
| 1 to 1,200 | Before passes ran in unreleased legs | 11,851 | 0 |
| 1,201 to 2,800 | After that | 15,705 | 1 |
| 5,001 to 5,400 | The same, with offers and merged chunks of 3 kB, so that small partitions need several | 4,535 | 0 |

In seed 2575 a decommission did not end. Compaction had no part in it, and the check was wrong. Two of five nodes were drained, and the two that stayed in service
shared a zone. So control could only crowd that zone or have a drained majority, and a decommission waits rather than do either. The simulator
excused each of those alone, and now counts the nodes in service by zone. The seed shows it only at "Compact topics in three of ten seeds" and its neighbours.

## Left for later

- Transactions must end the window at the last stable offset, in `Window.cleanable`, and give the cleaner the aborted ranges, in `Selection`.
- With no log left, a replaced slot could revive a deleted key. [Manifests](manifests.md) have since ended that.
- A fault that the leader's and the checker's code share is not caught.

## The entries and rules of a pass

| Entry | Effect |
|---|---|
| `Cut` | Closes the open chunk, or splits the one at which the map of new keys became full |
| `Clean` | Fixes the pass's end, the tombstones that may go and the checker. Reserves slots |
| `Offer` | Names up to about 64 MiB of new chunks, with their digests. They are not history yet |
| `Swap` | Replaces their inputs, and reserves slots for the next offer |
| `Mark` | Notes when records were first cleaned, from which `delete.retention.ms` counts |

| Rule | Otherwise |
|---|---|
| A slot is written once, after its reservation commits | A deposed leader serves other bytes from it |
| A swap waits until every member, and in a hold most standbys, have flushed and verified the offer. A full member may [keep the inputs instead](bugs/one-full-disk-stops-compaction.md) | All delete the inputs, and one disk has the only copy |
| No pass runs while there are planned or former members. `Open`, `Plan`, `Seal`, `WriteOff` and a `Trim` of its inputs end it | `abandon` finds chunks that are no longer listed, or new members lack the offer |
| A node frees inputs only once its own journal has the swap, and no slot that its state has yet to finish with (`Sweeper`) | A crash or `recover` finds neither inputs nor offer |
| Before it frees any, its store has a snapshot that lists the rest (`Manifests`) | `recover` with no journal revives deleted keys, misses losses and doubles retries |
| Inputs must match their digests, and a second member repeats the selection (`Checker`) | One flipped bit drops a live key everywhere |
| Chunks are swapped oldest first | A value outlives its tombstone |
| A replica serves only while it was lately known to be current, also after the policy has changed (`ReadLeases`) | One that was away serves a value whose tombstone has gone |
| The last record stays, and no empty batch is sent | Consumers never reach the end, or repeat records |
| Each swap confirms the topic's config with the catalog | A cut-off cluster compacts a topic that is now `delete` |
| An offer may use half of a full disk's reserve | Nothing can free that disk |

A node maps keys for one pass as a leader and one as a checker at a time, at the pace that live writes leave room for.

## Details that the manual leaves out

These are as of 0.11.0.

### The promise in full

In a [compacted topic](../docs/kafka-compatibility.md#compaction) that record survives, across any number of moves, and no record changes its offset. Records are removed only
once a second member has chosen the same ones, and every member has fsynced the rest. A member whose disk is too full for that
keeps what it had instead, while a majority and `min.insync.replicas` go on. It frees each part only once it has fsynced what replaces it, so no swap costs a live record a copy.

- A tombstone goes only after its key's older values, and `delete.retention.ms` later. So a consumer that reads from the start to the end within
  that time has the right table, whichever replicas it meets. A slower one can keep a deleted key.
- With `compact,delete`, retention removes a key's latest record too.
- A [forgotten producer's](../docs/guarantees.md#3-a-retry-is-stored-at-most-once) batch with old timestamps fails if it is not found, as compaction may have removed it.

### Configs

With `cleanup.policy=compact`, a topic keeps [each key's latest record](../docs/guarantees.md#8-compaction-keeps-each-keys-latest-record) and ignores its retention. With `compact,delete` both apply, in turns: records that expire during a cleaning stay until it has reached them, unless a disk is filling.
As in Kafka, a record with no key gets `INVALID_RECORD`, and `DeleteRecords` gets `POLICY_VIOLATION` unless the policy has `delete`.
A `DeleteRecords` ends a pass whose records it removes.

- Ages count from the append, not from a record's timestamp. A scheduled record counts from its delivery, and no tombstone cancels a pending one.
- The newest records are cleaned too, with no later write. A partition's last stable record always stays, even a tombstone.
- Records with no key, from before the topic was compacted, stay.
- **A partition's compaction pauses** while a member is down, while its history is copied to other nodes, or while most of a [hold's](../docs/migration.md#the-hold) source is out of reach.
  It grows meanwhile. After 30 s, `status` and [a metric](../docs/monitoring.md) say so.
- A replica serves a compacted topic only if it has reached its leader within an eighth of `delete.retention.ms`, which counts as 1 to 60 s.
