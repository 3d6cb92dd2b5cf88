# The protocol loop waits for memory

The load is `baton bench --light --load depot --rate 60000` on three nodes, so each leads 20,000 messages a second and follows 40,000.
The machine is a 32-core AMD EPYC virtual machine. All figures are single runs.

## The problem

The loop was 93% busy, at 46 µs for each message that it led, and acknowledgements waited up to a second. At a third of that rate
the cost had been system calls, and the guess was that it still was. But only a tenth of the loop's time was in the kernel. Its
hottest frames did nearly nothing: `HashMap.getNode`, `ArrayList.elementData`, `Entry.getLeg`. A partition is touched every 20 ms,
and by then the processes have allocated enough to push it out of every cache. A message costs the number of cold lines on its path.

## What was tried

| Change | Loop busy | Worst wait, max |
|---|---|---|
| None | 93% | 1.96 s |
| Huge pages and compact object headers | 92% | 0.96 s |
| and full inlining, with a pre-touched heap | 91% | 0.55 s |
| The changes below, without those flags | not recorded | 0.31 s |
| with huge pages and compact headers | 78% | 0.10 s |
| and full inlining | 77% | 0.18 s |
| and a young generation of 48 MB in place of that | 78% | 0.36 s |

The first three rows had 12 cores for the nodes, 2,000 producers and other work on the machine. The rest had 20 cores, 4,000 producers
and a quiet machine, so the halves compare only roughly. A busy loop gathers more in each turn, so its share understates a gain.

The changes shorten the path:

- A log is a ring of two arrays, with no object for each entry.
- The maps that every message consults use open addressing, and the producer table no longer keeps an order of use.
- A ledger keeps its leg number and term in fields, where it had followed five pointers for them.
- The store appends to and reads from a partition's last stretch without its range maps.
- The Kafka layer follows routes through one listener. It had been woken by every append on every replica.
- A commit point travels alone only once entries have stopped. Before, every partition sent ten such messages a second.

The small young generation was meant to stay in the cache. It cut pauses from 22 ms to 10, but took five times the collector's CPU.

## What is left

The profile is now flat: the fold, Protobuf, sends and fetches have 10 to 25% each. The next large step would be more loops for a
node ([one protocol loop](one-protocol-loop.md)), which would raise the highest rate and leave the cost of a message as it is.
