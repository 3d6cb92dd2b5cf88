# Abandoning a third cluster ended the hold of another move

**Found by** the model tester of the operator's tools. `abandon` of an empty cluster replaced a held move between two others,
whose standbys then deleted their copies.

**Cause.** The catalog has one move, and the fold of an abandonment replaces it.

**Fix.** The cluster is not retired while such a move is unfinished or held, and the command says so. Its partitions are
salvaged all the same, since that move may be waiting for them.

**Cost.** The operator must end that move first.

**Test.** `AbandonmentTest`. The simulator has only two clusters.
