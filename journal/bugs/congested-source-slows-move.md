# One congested source slowed a whole move to a tenth

**Found by** the [runs on many machines](../northwind.md).

**Cause.** The pace followed the longest wait of writes on any node, though the move is what relieves a source.

**Fix.** The pace leaves out a source that is judged slow. Of the others, the one whose writes wait longest holds back
only the partitions that it leads (`Mover`). Where all nodes wait, the second longest keeps the pace down as before. With
`--max-wait` it still follows every node, as the operator has asked.

**Still open.** One congested target slows the whole move. Placement prefers the node with the fewest seats, so if only
its handoffs were held back, nearly all would soon be its. To seat partitions elsewhere would leave the cluster uneven,
with history to copy twice. That was not built. `norDoesOneSuchTarget` is expected to fail.

**What failed.** The first fix followed the median of the sources. With six nodes and the bench on three cores of an
overloaded machine, four moves then had worst waits of 5.4 to 9.4 s, and four alternating ones under the old rule 3.4 to
6.1 s. That is noisy, but a slow move is better than a stalled write.

**Test.** `SlowNodeStoriesTest.oneCongestedSourceDoesNotSlowTheWholeMove` and `norDoesOneThatIsTooBusyToBeJudgedSlow`.
The runs on many machines were not repeated, and one congested source was not set up on real processes.
