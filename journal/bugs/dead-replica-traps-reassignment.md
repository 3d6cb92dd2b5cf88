# A reassignment whose kept replica died neither ended nor could be cancelled

**Found by** a model tester that followed Kafka's procedures.

**How it showed.** It was still listed after 90 s, and its cancel was refused as "node 1002 is down or drained". Another cancel was refused for want of room, with 68 GB free.

**Cause.** The end needed exactly the named nodes, and a cancel was judged as a new reassignment. A disk whose report was late, behind the copy on a slow link, counted as full.

**Fix.** The controller does without a dead node that the wish does not add, and keeps the member that has its place. A cancel is not judged by any node's state. A late report is no objection: the controller waits for it.

**Cost.** A kept replica that is down for over 3 s as the copy ends may be left out for good. Metadata shows that, and so does `kafka-reassign-partitions --verify`.

**Tests.** `InSyncStoriesTest.aReassignmentEndsThoughAReplicaThatItKeepsDies`, and the two after it.
