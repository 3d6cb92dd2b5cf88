# A slow member doubles plain writes under a raised `min.insync.replicas`

**Found by** a model tester of moves and stops.

**How it showed.** With a minimum of 3 and one disk that synced in 400 ms, producers without idempotence stored 19 to 51 records twice in each round.
0.7.0 does so too.

**Cause.** By reading, `InSyncReplicas.holdsSeal` gives up 1 s after the oldest waiting write, which then gets `NOT_ENOUGH_REPLICAS_AFTER_APPEND`.

**Fix.** None yet.

**Test.** None.
