# One connection held a node's room for as long as it liked

**Found by** a model developer, from leads of the model testers of limits.

**How it showed.** On a heap of 256 MiB, another client's Fetch of 30 partitions had no answer in 12 s, in each of three
cases:

- Five DescribeLogDirs lay behind a JoinGroup that waited for a silent member.
- Wide fetches lay behind long polls.
- A client stopped reading while its Produce of 12 MB waited for its turn.

**Cause.** Answers go in order, and a request keeps its room until its answer is written. So its room lasted as long as
whatever was ahead of it. In the third case it had taken one of two rooms, and kept that while its connection paused.

**Fix.** A connection that must wait for itself takes no shared room, and gives back what it has for its next request
(`ConnectionBudget.mustAwaitAnswers`). Behind a join or a sync only 16 KiB of small requests start, so a leave still
does. A wide Fetch waits for the Fetch before it.

**Cost.** A Produce behind a JoinGroup on the same connection starts only after it, as on Kafka.

**Still open.** A client with many connections has as many turns, and joins keep their own room while they wait: twelve
of 4 MB stop all requests over 16 KiB on 256 MiB, until their rebalances end. A smaller room for joins was considered
and not built, as a large group must have all its joins in at once. It would have to be half of the room at most, since a large request holds all
others back until half is free, and on heaps over 4 GiB a group that is within the limits can need more. One client can also fill a partition's producers or
offsets. A fair share there needs to know which connections, ids and groups are one client's, which is a quota.

**Test.** `FairRoomIT`, of which `norDoLargeJoinsOnManyConnections` is expected to fail.
