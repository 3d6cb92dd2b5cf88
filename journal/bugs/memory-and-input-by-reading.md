# What a review suspected of memory and of clients' input

**Found by** a model's review of `dee16b6c`, and model testers' leads. A model developer went through each against the
code. Those with a link have a test and were run. The rest were only read.

## Work that was counted too late

| Suspicion | Outcome |
|---|---|
| A returning node is sent all snapshots at once | [Fixed](new-disk-kills-its-teachers.md) by `LinkRoom` |
| Each feed queues 4 MiB on a link | [Fixed](lagging-follower-kills-majority.md) by `LinkRoom` |
| Forwarded calls pass no admission, and 200,000 of any size are held | Held records get an eighth of the heap (`Calls`), and a leader's wait for `WriteBudget`. Other calls are bounded only where they enter, so many nodes' large group requests could still gather on one for 2 s. That was not tried |
| Commits and shards' writes ignore an overrun journal | They still do, so that groups live on. Their answers are held back, and each keeps its room at its port, so no more come. A partition also refuses commits past 64 MiB uncommitted |
| Only Fetch and Metadata count their answers | Fixed: seven more APIs do (`ConnectionBudget`), and large answers take turns |
| DescribeConfigs answers each repeat | Fixed: repeats are dropped |
| DeleteAcls builds all matches before its size check | Fixed: it stops matching at 1 MiB |
| DescribeGroups and OffsetFetch have no bound | Fixed: [one](describe-groups-kills-coordinators.md), and [the other](offset-fetch-fills-heap.md), whose answer is capped however it is asked |
| Topics and users are bounded only by count | Fixed: [by bytes](acl-hosts-fill-catalog.md), and [partitions by the heap](partitions-fill-heap.md) |
| The node's limits and fetch sessions ignore the heap | Fixed: each is a part of it (`Limits`) |
| Slow readers of Metadata exhaust direct memory | Fixed: answers over 16 KiB wait for room, and slow readers are closed |
| Unknown topic names make a Fetch answer of 300 MB | Fixed: a session keeps 64 KiB of them |
| Gaps in sequences have no bound for the node | [Fixed](sequence-gaps-fill-heap.md) |
| Deleted partitions' objects stay in the store | Fixed: `BufferedStore.remove` forgets one that holds nothing |
| Clients can take the descriptors of peers and the store | Ruled out: 4,000 are kept, or a quarter |
| Each start of a full standby eats its reserve | [Fixed](replay-eats-the-reserve.md) |
| Requests behind a JoinGroup keep their room, and so may a paused connection | [Fixed](one-client-holds-room.md) |
| A request over the limit discards pending answers | Fixed: the connection is closed only after them |
| Many assignors are not charged | [Fixed](assignors-uncounted.md) |
| Some of 13,900 consumers of one 1 MB message went unserved | They were closed as slow readers, as [documented](../../docs/limits.md#back-pressure): in a rerun all 476 that lacked it, and none got an empty answer or was left waiting. One thread read all the sockets, on the nodes' three cores, and did not reconnect as stock clients do |

## Input that could halt a node

| Suspicion | Outcome |
|---|---|
| One Heartbeat with an unwritable group id | [Fixed](heartbeat-halts-coordinator.md) at the port, for every string |
| A library's `IllegalStateException` is taken for a broken invariant | Fixed: only `BrokenInvariant` halts |
| Negative rebalance timeouts pass | They still do, and [count as zero](static-member-floods-log.md) |
| Expressions, or 1,000 globs, are matched against all topics in one turn | Fixed: [both](regex-halts-every-node.md) go [in slices](glob-freezes-node.md) |

`ExtremeRequestsIT` now ends with the sweep of groups. A node sweeps every `-Dbaton.sweepMs`, which is there only for
that test.
