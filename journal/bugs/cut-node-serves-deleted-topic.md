# A cut-off node served a deleted topic as its successor

**Found by** a model tester, after the first round of finds.

**How it showed.** Two of five nodes were cut off, and the others deleted a topic and created it again. A new consumer
that came through the former leader read the old records, and was told that they were all.

**Cause and fix.** Those of [the deposed leader](clients-stuck-on-deposed-leader.md). It can still serve its replica
for the 2 s or so that it takes to notice. The same tester saw a high watermark of -1 with no error, from a node with no
replica yet. A partition whose end this node does not know now gets `NOT_LEADER_OR_FOLLOWER`.

**Tests.** `DeposedLeaderTest`, and `FetchTest.givesAnErrorRatherThanAnEndThatItDoesNotKnow`.
