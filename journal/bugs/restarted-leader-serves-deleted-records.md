# A leader that had restarted served records whose deletion it had acknowledged

**Found by** the simulator, in seed 1025849 on b57fb0a2. The next change of timing made that seed pass.

**How it showed.** A leader answered a `DeleteRecords`, was killed 8 ms later, and started again. Before the election had ended, it gave a consumer a deleted record.

**Cause.** A node journals that an entry has committed only later, so its replay stopped before the `Trim`. The route still named it, and the port took that to mean that it led, and so
asked for no lease. Only after 1.5 s would it have noticed. A disk from a backup would have done the same.

**Fix.** A node serves records without a `FollowerLease` only if the route names its present incarnation.

**Rejected.** To count a start as a stall, after which a node asks for 5 s. A route from before the restart can arrive later than that.

**Cost.** From a restart until the leg is renewed, a first fetch there waits for a round to the quorum.

**Test.** `RestartedLeaderStoriesTest`. It has not been shown on real nodes, which need a start that is quicker than the election, or no election.
