# Stopping every node at once doubles plain writes

**Found by** a model tester of moves and stops.

**How it showed.** After SIGTERM to all nodes, producers without idempotence stored 120 records twice in three stops with syncs of 20 ms. With fast
disks it showed in one stop of four.

**Cause.** Followers with no producers exit at once, so the leader's last writes get no outcome.

**Fix.** A leader appends a batch without sequence numbers only while it has a quorum that stays. As its last step, a stopping node says that it is leaving, and waits until its leaders have
answered the batches that they had taken (`LastWrites`). Later batches are held and then refused, with no effect. A node that is stopping too refuses them at once.

**Rejected.** Waiting only for peers that are stopping too. The tester also had doubles with 2 s between the signals.

**Cost.** A stop takes a round trip more, and up to 3 s if a leader is slow. A leader of an earlier release does not heed a leaving member.

**Test.** `LastWritesStoriesTest`. The tester's three stops doubled 61 records and took 10 s each before the fix. After it they doubled none, and took 0.4 to 2.4 s (one run each).
