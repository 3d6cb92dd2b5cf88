# A record is encoded once

## The problem

At one node's share of Northwind a message cost 118 to 127 µs of server CPU and 19.4 KB of heap. The profile was flat. A record was parsed into Kafka's
objects, built into a Protobuf entry, encoded again for each link and for the journal, and parsed again by each follower.

The figures are from `scripts/measure share`, with the servers on 20 cores of an idle 32-core AMD EPYC virtual machine. Runs of one build differ by about 5 µs.

## What was built

| Commit | Change |
|---|---|
| "Encode an entry once, and replicate it from pooled bytes" | The log holds an entry's Protobuf bytes in a pooled array. Links and the journal copy them, and followers read them in place. The peers' thread had nothing left to encode, and went |
| "Lay out Produce and Fetch by hand, and space a busy consumer's answers" | The two hot requests skip Kafka's classes, which made some 65 objects for each |
| "Start fewer client loops, never wake a paced one, and report the longest turn" | A loop on a beat sleeps outside its selector, so handing it a task costs no system call |
| "Fold a batch straight into the store, and pool requests' and fetches' bytes" | A record is no longer copied to new arrays on its way in, to the store, or out |

| Build | µs a message | Heap, bytes | Acknowledgement p99, ms |
|---|--:|--:|--:|
| Release 0.1.0, three runs | 127, 118, 119 | 19,400 | 51, 43, 55 |
| The first three changes, three runs | 76, 76, 73 | 11,300 | 74, 91, 65 |
| With the JVM's default inlining | 71 | 11,500 | 50 |
| With the fourth change too | 73 | 3,600 | 59 |

The first three changes were measured only together. By thread, from the release to them, in µs of user and system time: the peers' thread 12.5 to none, the journal
8 to 3.3, the store 14 to 9, clients' loops 49 to 31, and the protocol loop 32 to 30, although it took the peers' sockets over. The p99 rose because one client loop was saturated.

## Options

**Copies, not reference counts.** One buffer could serve the log, the links and the journal if each counted its use. A record has some 600 bytes, and a mistake in a count
would hand out another partition's data. So whoever is given a view copies what it keeps, and only the log owns a buffer. Copies on the protocol loop take about 4% of its time.

**The same bytes as before.** A packed frame would parse faster, but needs a new format behind a feature level, with both kept for upgrades. With Protobuf's own bytes
the generated classes remain the reference. Seeded tests compare the two, and so do the simulator's wires.

**Not built, so not measured:** several data loops, frames off the heap, and a socket loop in place of Netty. Fetch sessions, Metadata, the coordinators and control still run on the protocol loop.

## Wrong guesses

- **That garbage was the cost.** The fourth change removed two thirds of what was left, and saved no CPU that could be measured. The protocol loop [waits for memory](waiting-for-memory.md).
- **That spacing fetch answers would halve the fetches.** A consumer of `share` gets about 62 messages a second from a node, so 8 ms seldom gathers a second one. With two client loops, 16 ms cut the
  fetches for a message from 0.85 to 0.70, and saved nothing.
