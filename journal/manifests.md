# Manifests of compacted partitions

## The problem

With a journal lost, `recover` worked out a partition's cleaned chunks from the slots in the store. Four stories in `CompactionRecoveryStoriesTest` showed that slots do not say enough:

| The store | What `recover` did |
|---|---|
| Still has a replaced slot, and no later one covers its offsets | Revived two deleted keys |
| Has no slot for offsets that an old log lists | The same, from that log's chunk |
| Lacks the end of a slot | Took the records for cleaned, and listed no loss |
| Has cleaned away a producer's last batch | Stored its retry again |

## Options

| Option | Verdict |
|---|---|
| Let cleaned chunks cover every offset, so that a hole shows | A chunk spans 2^27 offsets at most, and a recovery's gap has 10^14. It does nothing for retries. Not built |
| Keep each producer's last batch, empty, as Kafka does | It mends only retries, and Baton sends no empty batch. Not built |
| Make each removal durable | It mends only the first case, and leaves a lasting note for each swap. Not built |
| **Put the partition's snapshot in the store before anything is freed** | Chosen. A recovery goes on from it as from a log, so the usual write-off lists what is missing |

Each swap now costs every node one more batch, of the state's size without its commits, and one lazy flush. So space returns up to a second later. Neither was timed.
Stores from below level 8 have no manifest, so `SlotSurvey` stays for them.

## Wrong guess

That a manifest could only keep more. Members take back whole chunks from a store that is set aside, so a chunk with a hole was lost whole, where the slots had kept its parts.
Cutting it at the hole mended only one hole, and only once a read had found it. [The leader now gathers the parts](bugs/recover-discards-other-passes.md).

## Configs that have been switched off

Two more faults had one cause: code asked a topic's present config about its past.

- **Read leases ended with `compact`.** A standby that had been away throughout then served a value whose tombstone had gone. Its own state has no trace of the pass, so the catalog keeps `was_compacted`.
  Leases for every topic would need no mark, but no topic could then be read without a quorum.
- **A retry's search and its time went by `message.timestamp.type`.** The partition now notes up to which offset batches may be stamped. A mark in the catalog would never expire, and a port's copy can be behind.
