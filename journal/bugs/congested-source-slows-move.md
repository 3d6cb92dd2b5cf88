# One congested source slowed a whole move to a tenth

**Found by** the [runs on many machines](../northwind.md).

**Cause.** The pace followed the longest wait of writes on any node, though the move is what relieves a source.

**Fix.** The pace leaves out a source that is judged slow. Of the others, the one whose writes wait longest holds back
only the partitions that it leads (`Mover`). Where all nodes wait, the second longest keeps the pace down as before. With
`--max-wait` it still follows every node, as the operator has asked.

**Later.** One congested target, or two sources, still slowed the whole move. Now each node has its own pace (`NodePaces`). A partition that
waits for a target keeps its seats reserved, or that node would seem the emptiest and be chosen for all. The congested sources divide the whole
pace among them, so one alone still gets its relief. Going by writes' waits alone did not slow a busy target, which leads nothing at first:
it took 58 of 120 partitions in 10 s. So a target's headroom counts too. The test is `oneSuchTargetHoldsBackOnlyThePartitionsThatItWillKeep`.
It replaces one that asked for the busy target's own handoffs to go at the full pace as well.

**What failed.** The first fix followed the median of the sources. With six nodes and the bench on three cores of an
overloaded machine, four moves then had worst waits of 5.4 to 9.4 s, and four alternating ones under the old rule 3.4 to
6.1 s. That is noisy, but a slow move is better than a stalled write.

**Test.** `SlowNodeStoriesTest.oneCongestedSourceDoesNotSlowTheWholeMove` and `norDoesOneThatIsTooBusyToBeJudgedSlow`.
The runs on many machines were not repeated, and one congested source was not set up on real processes.
