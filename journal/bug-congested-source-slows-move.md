# One congested source slowed a whole move to a tenth

**Found by** the [runs on many machines](northwind.md).

**Cause.** The pace followed the longest wait of writes on any node, though the move is what relieves a source.

**Fix.** It follows the longest wait on any target, and the median of the sources. With `--max-wait` it still follows
every node, as the operator has asked.

**Cost.** If the move itself burdens fewer than half of the sources, it does not yield to them.

**Test.** `SlowNodeStoriesTest.oneCongestedSourceDoesNotSlowTheWholeMove`. The runs on many machines were not repeated.
