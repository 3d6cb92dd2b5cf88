# Abandoning a third cluster ended the hold of another move

**Found by** the model tester of the operator's tools. `abandon` of an empty cluster replaced a held move between two others,
whose standbys then deleted their copies.

**Cause.** The catalog has one move, and the fold of an abandonment replaces it.

**Fix.** While such a move is unfinished or held, the cluster gets an ordinary retirement, which keeps the move. That
would resume a paused move, and voids no plan, so it is refused unless the move runs and no route names the cluster. Its
partitions are salvaged all the same, since the move may be waiting for them. My first fix always refused.

**Cost.** In those cases the operator must end the move first.

**Test.** `AbandonmentTest`. The simulator has only two clusters.
