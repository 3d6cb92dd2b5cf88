# Stopping every node at once doubles plain writes

**Found by** a model tester of moves and stops.

**How it showed.** After SIGTERM to all nodes, producers without idempotence stored 120 records twice in three stops with syncs of 20 ms. With fast
disks it showed in one stop of four.

**Cause.** Followers with no producers exit at once, so the leader's last writes get no outcome.

**Fix.** None yet. Left to try: a stopping node stays until its leaders have answered their writes.

**Test.** None.
