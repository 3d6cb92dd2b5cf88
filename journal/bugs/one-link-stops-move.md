# One broken link stopped a move

**Found by** the model tester who checked a record against every promise.

**How it showed.** With the packets between one source node and one target node dropped, 12 of 63 partitions stayed in `shadowing` until the link was mended.

**Cause.** Each step took its own node's links for the truth. A new simulator story cuts each link of two realms in turn, and demands writes, commits, a new topic, a deletion and a whole move while it is down. It failed for 49 of 60 links, in four ways:

| Link | What stopped | Fix |
|---|---|---|
| A leader and a planned node | The leader could not name the node in a seal | After 1.5 s a leader that is cut from a member or planned node hands over to a member that reaches them all (`Handoff`) |
| A leader and a member | The release, which needs every member's report | The same. The balancer leaves such a partition alone, or it would hand the lead back |
| A controller and a leader | Plans and [deletions](one-link-blocks-deletion.md) were never sent | A call goes through a member that says that it reaches the leader (`Calls`, `NodeDirectory.isLed`) |
| A relay and a planned node | The node was not fed. The wait of 3 s for a minority had no timer, so it never ended on an idle partition | The relay says so and the leader feeds the node. The wait has a timer |

**Cost.** With a link down, the third member leads all partitions that have both ends as members. A leader with a member down looks again every 1.5 s. Nodes of earlier releases do not say whom they reach, and are not used as a way round. A batch that is not idempotent is not sent round, as nothing would restore its order: its producer is told to look for the leader.

**What failed.** At first a relay reported a link as soon as it was down. One that only flapped then hurried handoffs to a lagging node, whose waits slowed the whole move from 5 s to 9 s in an existing story. So a link must have been down for 1.5 s.

Carrying all of a broken link's envelopes through a third node would hide the fault from everything above. It was not built: each verdict of "safe to stop" would have to know who carries what.

**Test.** `BrokenLinkStoriesTest`.
