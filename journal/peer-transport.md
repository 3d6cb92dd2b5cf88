# The peer transport and the protocol loop

## The problem

The core asks little of the network: envelopes may be lost, repeated or reordered. What it needs is
to hear soon that a peer has died or come back. Plain TCP is poor at the second. It doubles its
pause after every lost packet, so a connection can stay silent long after a cut has healed.

## One direction for each connection

Two nodes that share one connection must agree on who dials, and settle it when both do. With one
connection each way there is nothing to settle, and a node needs only addresses to send. The cost is
twice the sockets. The sharing design was not built.

A first plan closed a member's older connection when a newer one arrived, to clear those abandoned
in a cut. That is wrong where a node is dialled under two names, one from `seeds` and one that it
advertises: the two would close each other for ever. TCP keepalive clears them instead.

## Getting over a cut

A connection ends once its bytes go unacknowledged for 2 s (`TCP_USER_TIMEOUT`), and a dial gives up
after 1 s, so no pause grows much beyond a second. Measured once each, with an envelope every 100 ms
over loopback, and all packets dropped by a firewall rule in a network namespace:

| Length of the cut | 0.7 s | 1.5 s | 1.9 s | 2.4 s | 3.3 s | 7.1 s | 14 s |
|---|---|---|---|---|---|---|---|
| Silence after it healed | 0.76 s | 0 | 0.44 s | 1.07 s | 0.16 s | 0.85 s | 1.15 s |

## The loop

Netty's loop needed three changes, found by reading its source:

- It logs what a task throws and carries on. After a broken invariant that could acknowledge a write
  wrongly, so every task, timer and handler is guarded, and a failure halts the process.
- It runs tasks for up to 1 s before it looks at sockets again. We allow 1 ms.
- Its end-of-turn tasks are drained until none is left, so work that yields through `soon` would
  starve the sockets. Our own queue runs only what was there when the turn ended.

We expected to need a timer wheel. Netty's own heap takes 165 to 220 ns to set and cancel a timer
with 10,000 pending, which is small beside a request's system calls, so it stays.

## The admin client

It runs in a JVM that lives for one command, so class loading is its whole cost. Reading one status
in a fresh JVM, on a busy machine, three runs each:

| Library | Time |
|---|---|
| Jackson databind, used at first | 306 to 343 ms |
| Jackson jr | 116 to 128 ms |
