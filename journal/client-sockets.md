# Clients' sockets without Netty's channels

**Problem.** In `share` the client loops cost 14 µs of user time and 27 of system time for a message, which makes 0.92 produce requests and 0.83 fetches. A connection is
touched every 20 to 80 ms, so all its objects are cold. Netty's channel has about twenty on a request's path: the pipeline and its contexts, the config, the
allocator's handle, the outbound buffer and its entries, and a pooled buffer each way. The profile showed them as time in methods that do nothing, such as `DefaultChannelPipeline.flush`.

## Options

| Option | Verdict |
|---|---|
| Netty's channels | Built, and last in the parent of "Serve clients' sockets without Netty's channels" |
| One object for a socket, on Netty's event loop and its native calls | Kept (`ClientSocket`) |
| `java.nio` | Not built here. The prototype got half the gain from it, as a channel has its locks, descriptor and key |
| Our own epoll, through the foreign function API | Not built here. Netty's dispatch is all that it could still save, about 2% of the loop. A small node's protocol loop shares one epoll between clients and peers, so it would have to nest them |

The socket is edge-triggered, and reads and writes through buffers that a loop's sockets share. A request costs one `recv` and one `send`, and a pause no
call. TLS drives BoringSSL's `SSLEngine` directly. Peers and the admin port keep their channels, as they are few and warm. The price is about 700 lines, and that nodes no longer fall back on NIO.

`scripts/measure share --warm-up 20s`, timed for 10 s, in turns on an idle 32-core machine. These builds differ in nothing else.

| µs for a message | Channels | `ClientSocket` |
|---|---|---|
| Client loops, user | 14.3, 14.8, 13.8 | 9.0, 9.5, 8.9 |
| Client loops, system | 26.7, 26.9, 26.8 | 25.9, 25.7, 26.5 |
| Whole server | 102.5, 94.3, 91.9 | 87.9, 85.7, 86.6 |

The first run also paid 9 µs for touching the machine's page cache. Two later changes were each sized from a profile, and not timed: a wheel for fetches' timers
(Netty's heap had about 2% of the loop), and counting small requests against the node's room in bulk (0.8%).

## What is left is the kernel's

At 40,000 messages a second on a shared machine, 61% of a client loop was in the kernel: 41 in `send`, 9.5 in `recv`, 5 in waking for its beat and 3.5 in `epoll_wait`.
Over half of `send` is the receiver's side, which only loopback charges to the sender.

TLS took 15% of a client loop in `depot`, and 11 of those were inside BoringSSL. ACLs took about 1%.

## Packets, and the tail of a write's wait

A message takes 4.6 packets and 4.7 system calls. Of the packets, 1.75 are requests and 1.75 answers. The producers' kernels add 0.72 pure ACKs, which no server can prevent, and
the servers 0.13, nearly all for long polls. So socket options have little to save.

Single runs of `share --warm-up 16s`, timed for 10 s, on one idle machine and after the Kafka layer had moved to the client loops. A row changes a socket option and the collector
together, and each has its own columns. The first row was also the machine's first run. `ss` counted the ACKs during the timing.

| Collector | Other change | Client loops' system µs | Servers' ACKs for a fetch | Longest pause, ms | Acknowledgement p99, ms |
|---|---|--:|--:|--:|--:|
| As it was, on three threads | | 26.0 | 0.15 | 26 | 39 |
| Promotes at the second collection | `TCP_QUICKACK` off after each send | 26.3 | 0.08 | 13 | 27 |
| The same on six threads (kept) | Cubic in place of BBR | 24.4 | 0.15 | 8.4 | 23 |
| Promotes at once, on six | A beat of 2 ms | 24.1 | 0.15 | 13 | 33 |
| As kept, with a goal of 8 ms | | 23.6 | 0.15 | 8.9 | 23 |

- **No socket option was kept.** Delaying ACKs saves about one packet in a hundred, for 1.7 more calls. Cubic is within the drift between runs.
- **Promotion.** A node collects every 10 s, and G1 copied all its live objects fifteen times: 65 MB a pause, of which 23 were new. In a sample, the largest part of those was the client loops' latest batches.
  Nodes that had run for minutes gain less, since their lasting objects had been promoted anyway.
- **The goal of 8 ms** halved the young generation and so doubled the pauses, which got no shorter.
- **The load's workers** paused for 5 to 17 ms every 3 s, with under 1 MB surviving. Their young generation is now twice as large. That was not timed by itself.
- **Not traced:** in four of eleven runs, a worker sent 30 to 120 ms late for a moment, which is longer than its pauses. That sets the slowest write.

## Fewer objects gain no time

The aim was no allocation at all from the socket to the protocol loop. A loop now keeps its reader, its writer and the topics' names and ids. A request's checks and usual steps need no objects of their own,
and a socket asks epoll about room only once it has been full, as Netty makes two objects for an event of both kinds. These were not timed one by one.

`IN_MEMORY=yes TRAIN=no SECONDS_TIMED=10 scripts/measure share --rate 50000 --warm-up 18s`, in turns on an idle 32-core machine:

| For a message | Before | After |
|---|---|---|
| Bytes allocated, by all threads | 6,832, 6,978, 6,851 | 6,316, 6,205, 6,220 |
| Client loops, user µs | 17.6, 16.2, 18.5 | 16.6, 16.9, 19.2 |
| Client loops, system µs | 28.4, 27.2, 28.6 | 28.0, 27.4, 32.1 |
| System calls | 4.97, 5.23, 5.14 | 4.86, 4.91, 4.91 |
| The load's µs, which show the host's drift | 57, 54, 58 | 55, 53, 64 |

So 640 bytes went, and no time that these runs can show. In a profile no method of a client loop has over 1.5% of it, and the highest are the first to touch a cold object. Of the system calls, 3.7 are one read and one send for each request.

About 1.1 KB is left for a Produce, of which a third is the Protobuf request that the protocol loop takes, and about as much for a Fetch. These are estimates from a sampled profile. Pooling them was not built.
Timers and late replies refer to a request after its answer, so a pooled one could answer for another. Commits and heartbeats are a fiftieth of the messages, and still use Kafka's classes.

## Wrong guesses

- **That extending Netty's `Socket` was free.** It saves a cache miss for each call, but inherits equality by descriptor. A second close of a socket took the one that had
  its number now out of the loop's set, which could then never be closed. No test noticed. Error Prone's warning about `==` led to it.
- **That the slowest writes were the servers'.** In four of six runs the slowest came in the first tenth of a second. The load ran its timing code for the first time then. It now runs it in the warm-up too, and since then that happened in one run of five.

## Details that the manual leaves out

These are as of 0.11.0.

### Differences from Kafka

| Subject | In Baton |
|---|---|
| ApiVersions meant for another node | It is served if the cluster id is right |
| A KIP-848 member of an unknown group | Its heartbeat gets `UNKNOWN_MEMBER_ID`, so it joins again. Kafka's `GROUP_ID_NOT_FOUND` would end it |
| Fetch sessions | A connection has one, which ends with it |
| Long polls | They may end early, when another request queues behind one or the node has just gained partitions. A busy node may hold a small answer for up to 8 ms after the last, 64 ms while writes wait as long, or 200 ms while its network or CPU queues |
| SASL out of turn | It gets `ILLEGAL_SASL_STATE`, and the connection is closed |
| Admin requests | A connection's changes are made one at a time. A node that cannot confirm the catalog, or has stood still for 2 s since the request arrived, refuses a change with `NOT_CONTROLLER` (DeleteRecords: `NOT_LEADER_OR_FOLLOWER`), and it can be sent again. So it does with an older connection's first request after such a stall, for twice the stall's length, up to 2 minutes, and 10 s more. DescribeConfigs answers a repeated resource once |
| Deleting a topic | It is answered once the name is free again, or after 30 s |
