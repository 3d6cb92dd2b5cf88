# Forwarding or redirecting, on real nodes

## The problem

[Forwarding](shedding-clients.md) was chosen against a stand-in, with a long gap between seal and open. On real nodes that gap is far
shorter, so a plain redirect might do as well, with less code. And the 2 s over which producers are shed had never been measured.

| Side | The old leader |
|---|---|
| Redirect | Refuses every producer from the seal on, with a hint if it takes one. The new leader holds those that come early |
| At once | Forwards until the new leader is open, and then sheds every producer |
| Spread | Forwards, and sheds each producer at its own moment in the next 2 s |
| Never | Forwards, and leaves producers alone until the node leads nothing and dismisses all its clients |

The losers are commit `d65c8b3`, where `scripts/compare-sides shedding` repeats the runs.

## Numbers

A quarter of `depot` on Java 4.4, and eight kcat 1.7.1 producers of 50 messages a second, moved to and fro between two warm clusters of
three nodes. The sides took turns, and each cell lists its runs in order. The machine was busy, with a load average of 40 to 93 on
32 cores, so the counts mean more than the times. No run had a client error, or lost, repeated or reordered a message.

| Java | Worst wait for an acknowledgement, ms | Retries | Connections closed | Batches forwarded, kcat's too |
|---|---|---|---|---|
| No move | 65, 51, 67 | 0 | 0 | 0 |
| Redirect | 156, 45, 162 | 444, 466, 456 | 120, 13, 124 | 84, 13, 11 |
| At once | 115, 44, 103 | 439, 445, 452 | 6, 111, 10 | 165, 694, 324 |
| Spread | 153, 83, 83, 67, 85, 183 | 103 to 135 | 81 to 196 | 3,069 to 3,743 |
| Never | 123, 37, 211 | 0 | 237, 228, 229 | 16,428, 30,092, 17,028 |

Moves away from the bootstrap cluster close about 100 connections more. The waits of kcat are good to 20 ms.

| kcat | Worst wait with idempotence, ms | Without | Retries | Connections closed |
|---|---|---|---|---|
| No move | 67, 81, 96 | 82, 61, 89 | 0 | 0 |
| Redirect | 383, 327, 361 | 482, 428, 443 | 36, 28, 32 | 5, 0, 5 |
| At once | 122, 123, 122 | 229, 122, 126 | 1, 1, 1 | 12, 11, 9 |
| Spread | 127, 74, 126, 63, 93, 173 | 239, 145, 143, 224, 154, 145 | 0 to 3 | 8 to 11 |
| Never | 62, 42, 94 | 130, 122, 158 | 0 | 8, 8, 9 |

## The choice

Forwarding stays, and so does the spread.

- A redirect is as good for Java 4.4, whose hint ends its back-off. It costs kcat, which takes no hints, 250 ms more, and it
  makes kafkajs [lose messages](shedding-clients.md).
- Shedding at once shows the same waits as the spread, and 3.6 times the retries, each a warning in the application's log. With a
  spread, one refusal's refresh presumably moves the client's other partitions before they are refused. The price is ten times the forwarded batches.
- Never shedding is gentlest on clients. But every write takes a second hop until the node is empty, and in a move of some topics, or a
  rebalance, until the client's own refresh after 5 minutes.

## What else a move adds to a wait

One Java producer and one consumer ran with debug logs on warm nodes. In four whole moves of 12 partitions, no message waited over 45 ms.
In four slower ones, the consumer's first fetch at the new leader came a median of 7 ms after its refusal, but twice over 400 ms.
Its coordinator changed four times, and no commit took over 45 ms.

The old leader had served it batches of the new epoch, from its shadow. A commit made the client note that epoch, with no leader. It then
ignored the hint as no newer, and asked the old leader again every millisecond or two until its next refresh. So a fetch now shows
no epoch above the one that it names. With a commit every 200 ms, and the two builds side by side, twice:

| | Redirects | Refusals | Hints ignored | Longest time to the new leader, ms |
|---|---|---|---|---|
| Epochs as stored | 32, 31 | 187, 31 | 2, 0 | 320, 38 |
| No higher than asked | 32, 31 | 32, 31 | 0, 0 | 167, 37 |

The first pair ran at a load average of about 140. Under `depot` the noise was larger than this effect.

Ending every waiting fetch each 25 ms, while a node has at most 200, was tried as well. For a consumer of 16 topics the longest time was
28 and 25 ms with it, and 29 and 25 without, so it was dropped. A lone handoff can still wait 175 ms for a fetch of other topics.

Two costs remain by design. A producer without idempotence waits 100 ms at its new leader, to stay in order. And a request that is held
from seal to open delays the answers behind it on its connection.

## Wrong guesses

- **That forwarding would beat a hint for Java too.** The waits cannot be told apart.
- **That committed batches may be served unchanged from anywhere.** The records may, but the epoch on them tells the client something.
