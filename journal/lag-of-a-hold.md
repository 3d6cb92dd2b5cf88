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

## Where it said too little

The figures were estimates, and a burst made them too low. They are now upper bounds as of their sample.

| Cause | Now |
|---|---|
| Writes between two marks were taken to be even, and the oldest marks were merged again and again | A standby that lacks one entry of a mark lacks all of it, from the sample before. The two closest marks are merged, which adds a 30th of the lag at most |
| So were the writes of a chunk | A hole counts from its chunk's start, or from when the standby was last complete. In the story that is up to 4.7 s too much, of about 20 |
| A relay counted from an entry's arrival, so a backlog that crossed at once became young | It counts from the leader's last word. What it finds also bounds the last word of the other standbys |
| A leader vouched until it noticed that it had no quorum, which is late after a pause or among overloaded nodes | A quorum must have answered an envelope of the last half second, with no reset since it joined the term. A barrier for each partition would have cost messages |
| A sample's lag stood still while the sample aged | The reader adds its age, and a node that begins to lag tells every peer at once |

Counting the writes since the last sample was not chosen: with the period of 2.5 s of a very large node, a healthy hold would always seem to lag.

## What it cannot know

- What a cluster acknowledged after its last word. The list says so, with that time.
- Anything, once the survivors have restarted. Keeping the last word on disk would cost a write for each sample.
- How much a standby lacked before the present leader or relay took over. Its lag is unknown until it has caught up with that point.
- The writes since the sample before the last. A sample that finds no lag is also as old as the envelope that brought it, and the count of records does not age.
- The lag of consumer groups' shards and the catalog. Offsets are in the partitions, so they are covered.
