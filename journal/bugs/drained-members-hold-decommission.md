# Two drained members held up a decommission, though other nodes were free

**Found by** the simulator, in seeds 700651 and 706914, once its check had been made exact about when a decommission may wait.

**How it showed.** In a cluster of seven, a partition had one member that was leaving and two that were drained. The decommission waited for an `undrain`.

**Cause.** The new members were chosen with a preference for the present ones, and the choice was then rejected for its drained majority, in every round.

**Fix.** Drained members are preferred only while they are a minority.

**A checker's fault too.** In seed 704028 a leaving node had a planned seat, which only a drained node could have taken. That wait is right, and the
check had looked only at present seats.

**Test.** `DrainStoriesTest.drainedMembersGiveWayIfTheyWouldBeMostOfThoseThatStay`.
