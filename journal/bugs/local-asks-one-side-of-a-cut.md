# `--local` asked only one side of a cut

**Found by** a model, which left it as an untried lead.

**How it showed.** With the clusters cut apart, `move start`, `move pause` and `drain` with `--local` gave up after 15 s,
as "the catalog could not record the request". The catalog's cluster was up and within the command's reach.

**Cause.** A command asks three nodes before it starts again, and `--local` listed all of the newest cluster first.

**Fix.** It lists the clusters' nodes in turn (`Target`). With `--admin` the order is the operator's.

**Cost.** None. The newest cluster is still asked first.

**Test.** `TargetTest`. On real processes, the three commands were answered in 3 to 7 s.
