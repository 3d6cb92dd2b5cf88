# A planned stop left a quorum that was far behind

**Found by** an upgrade by zones of nine real machines, at 150,000 messages a second.

**How it showed.** Writes waited up to 28 s from the moment the third zone stopped, with no election. The six other nodes were nearly full, and
one had lost half of its cores to its host. No node was judged slow. Renewals opened up to 21 s after their seals.

**Cause.** With [credit](../credit.md) no write waits for a third copy, so a weak member may lag far. The verdict that nodes may stop counted
every member with a link, and a leader went on counting on a drained member, so the weak one got only spare credit until the stop.

**Shown, and guessed.** Both faults are shown in the simulator. That they caused the real wait is inferred, as the run recorded no member's lag.
Long renewals were logged only by the weak node and by the zone that shared partitions with it, and it installed no snapshot. They seem to be an effect:
a restarted member is in no majority, so a seal needs the lagging one just as a write does, and that one then has live credit already.

**Fix.** While a member is drained, the others have live credit. In a census each leader names the members that are sent entries over a second late,
and `Hazards` says no while a quorum would need one. A node that is judged slow keeps its own rule.

**Cost.** A drain or an upgrade waits for that, and an upgrade halts at its step's time limit if the member never catches up. A crash, or a signal with no
drain before it, can still leave such a quorum. A leader of an earlier build names nobody. The real run has not been repeated.

**Test.** `CreditStoriesTest.aMemberIsNotSafeToStopUntilTheOthersCanCommitAtOnce`, where the worst wait fell from 2,287 ms to 9, and
`aMemberThatIsTooLateForSpareCopiesCatchesUpWhenAnotherIsDrained`.
