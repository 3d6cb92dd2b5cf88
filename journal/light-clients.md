# Light clients

**Problem.** 300 stock producers and their consumers take about ten cores. The faults that we fear need 40,000 producers and 9,000 groups.

**Choice.** Clients of our own on one Netty thread in each process, on the stock client's message classes and its `FetchSessionHandler`, feeding the
same checks as stock clients. A load is split by topic, so no process needs another's record, and only histograms and each partition's worst wait are merged.

- *Sharing connections among producers* would need fewer processes, but admission and reconnection are part of what is tested. One process cannot
  hold 40,000 connections for one partition, so `--past-producers` fills a producer table with clients that come and go.
- *Topics of 40 partitions*, as in `depot`, would have each message read by 15 groups, over some 360,000 fetch connections. `counts` has topics of 3.

**Cost.** At a twentieth of `counts` the one thread used 0.67 of a core, on a machine whose load average was three times its 32 cores. In a profile, 55% of
that was in system calls, and 23% in one kernel spin lock under `send`, which wakes the broker. No method of ours took more than about 1% by itself, so nothing was tuned.

**Wrong guesses.**

- That a closed socket is gone. Its descriptor was reused within the same batch of epoll events, and the new socket was read before it had connected. Connecting
  now waits for the batch to end.
- That a producer has at most five batches of a partition unanswered. The limit is for each connection. Light clients copy that, and a storm during a move
  stored six batches twice on a broker that remembered five. The stock producer, given a new leader while the old one was silent, had ten in flight.
