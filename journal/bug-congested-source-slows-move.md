# One congested source slowed a whole move to a tenth

**Found by** the [runs on many machines](northwind.md).

**Cause.** The pace followed the longest wait of writes on any node, though the move is what relieves a source.

**Fix.** The pace leaves out a source that is judged slow. With `--max-wait` it still follows every node, as the
operator has asked. A congested source with no such verdict still slows the move.

**What failed.** The first fix followed the median of the sources. With six nodes and the bench on three cores of an
overloaded machine, four moves then had worst waits of 5.4 to 9.4 s, and four alternating ones under the old rule 3.4 to
6.1 s. That is noisy, but a slow move is better than a stalled write.

**Test.** `SlowNodeStoriesTest.oneCongestedSourceDoesNotSlowTheWholeMove`. The runs on many machines were not repeated.
