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

## Wrong guesses

- **That extending Netty's `Socket` was free.** It saves a cache miss for each call, but inherits equality by descriptor. A second close of a socket took the one that had
  its number now out of the loop's set, which could then never be closed. No test noticed. Error Prone's warning about `==` led to it.
- **That the slowest writes were the servers'.** In four of six runs the slowest came in the first tenth of a second. The load ran its timing code for the first time then. It now runs it in the warm-up too.
