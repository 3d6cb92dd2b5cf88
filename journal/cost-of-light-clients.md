# What light clients cost

A worker of `counts` took 0.99 cores for 5,000 messages a second, so the whole load would leave the nodes little of a 32-core machine.
A profile gave 61% to the light clients' thread, 21% to the compiler and 16% to the stock witnesses. Figures are one run each, of 12 s
after 12 s of warm-up, on a shared machine.

| Change | Cores | |
|---|---|---|
| Before | 0.99 | |
| One wake-up a millisecond, huge pages, compact headers | 1.00 | Kept, though the worker gained nothing measurable. A broker's answer no longer wakes a client, which a remote client would not cost it either. That effect was not measured |
| With only the quick compiler | 1.01 | The thread lost what the compiler saved |
| With less inlining instead | 0.85 | Kept. The compiler's share fell to 5% |
| And the parallel collector | 0.88 | Dropped |
| Less inlining, timers by the millisecond in place of a heap, and no map built for each fetch | 0.75 | Kept |

The guess was that encoding and the checks were costly. No piece of either takes more than about 3% of the thread. Half of it is `sendto`, and
half of that wakes a broker's idle thread on another core. What is left is cache misses, spread over thousands of clients. A message needs two sends
whatever we do: its produce request, and its consumer's next fetch.

In `northwind`, the witnesses' eight topics carry 1,500 messages a second, and the stock consumer took 30% of the worker. Witnessing about as
many messages as in `counts` took a worker from 1.06 cores to 0.87.
