# Scheduled messages are histories, in lanes

## The problem

Ten million pending messages on a node must fit in bounded memory, move with their partition without lengthening the seal, and
not hold the source open. Their payloads need storing, copying, verifying and repairing, just as records do.

## Options

| Payloads | Verdict |
|---|---|
| In the partition's state | 6 GB of memory, and snapshots of that size |
| In a store of their own, ordered by time | A third file format, with its own copy and digests |
| In one side log, stored like records | All machinery is shared, but space is freed from the front. One message due next month pins a month of traffic |
| In nine side logs, by delay | The same, and a message pins only neighbours whose delays are within a factor of eight |

For the index, a bitmap with the times left on disk would take one bit a message. But a new leader would have to read every
payload due in the near future before it could fire on time.

## Choice

Lanes, with the times in memory at eight bytes each. Copying the lanes in order gives "soonest first" for nothing.

A `Deliver` entry carries the payloads. That journals them twice, and lets every follower and shadow fold it with no read of its
own, even one that has not copied the lane yet.

## Details that the manual leaves out

These are as of 0.11.0.

### Times in the past

| Subject | Rule |
|---|---|
| A time in the past | The record is stored at once, in its place among its producer's others. The partition's writes wait up to 1 s for most members' clocks to show that time. Only if one that is due no later is still pending, in its own transaction or outside any, does it wait for that |
