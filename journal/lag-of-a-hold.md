# The lag of a hold

## The problem

A model tester narrowed the link under a hold. The standbys fell 37 s behind while [all looked well](bugs/standby-lag-invisible.md), and `abandon` lost 35,424 messages with the same words as when it lost none.

## The design as built

A standby can lack records in three places, and only one node sees each (`CopyLags`).

| Where | Who sees it | How |
|---|---|---|
| Between the leader and the first standby | The leader | Twice a second it marks its index, end offset and time. The first mark that the feed has not confirmed gives the age and the records (`Unconfirmed`) |
| Between the first standby and the others | That relay | The same |
| Holes that a snapshot has left | Each standby | It counts them in its store. The age comes from the chunk's times, and is no more than the time since it was last told that it was complete |

Each node puts its part in its state, which is in every envelope anyway. So any node shows the sum without asking, also when the link is too full for a question. Writes pay nothing.

For `abandon`, a leader tells the first standby where the log of each lagging partition ends, for 128 partitions in a sample at most. Its state also says until when all its partitions were complete.
Survivors keep both in memory, and the seal that they write carries that **last word** into the report. It covers shadows and former members too, so it needs no hold.

## What was not chosen

| Option | Why not |
|---|---|
| The entries that a feed withholds, which the way back already counted | It gives no time. It is zero for what waits in TCP, after a snapshot, and with no link at all |
| The difference between the last append times of leader and standby | A partition that was quiet for an hour seems an hour behind while its next record is on its way |
| Standbys report every end offset | 24,000 partitions on three standbys would cost the link about 1 MB/s while all is well |
| Ask the nodes when someone looks | A scrape cannot wait for a full link, and the survivors would know nothing |

## Where it first said too much

A second reader showed two false claims. A standby that is down has no feed and no state, so nobody counted it and all were "in step". Its partitions are now unknown.
And the last word is about the log's end, which a snapshot brings up to date. So `abandon` said "has all that was acknowledged" of a copy that had no record at all. It now says that earlier ones are lacking.

A model tester then showed that [silence counted as good news](bugs/leaderless-hold-called-in-step.md). A sample now carries a digest of the terms that it measured, and counts only if the reader's routes give the same.
A list of exceptions would miss a reader whose routes are older or newer than the sample, and a list of all terms is too long for every envelope. The price is that one lost term makes all of that node's partitions unknown.

## What it cannot know

- What a cluster acknowledged after its last word. The list says so, with that time.
- Anything, once the survivors have restarted. Keeping the last word on disk would cost a write for each sample.
- How much a standby lacked before the present leader or relay took over. Its lag is unknown until it has caught up with that point.
- That a leader has lost its quorum, until the leader notices. A sample is also as old as the envelope that brought it.
- The lag of consumer groups' shards and the catalog. Offsets are in the partitions, so they are covered.
