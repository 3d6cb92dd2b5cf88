# One wrong clock made Java 4 skip the start of a recreated topic

**Found by** a model tester (the core under faults).

**How it showed.** With the leader's clock two days ahead, classic and KIP-848 groups got 30 of the new topic's 80 records, in 2 runs of 2.

**Cause.** Java 4 had to validate its position only for a day after the break, and one node's clock was compared with another's.

**Fix.** None of its own: [after that day each new connection validates too](java-validation-races-or-misses.md), so safety no longer rests on the
date. The tester's story then gave all 80, in 2 runs of 2.

**Test.** `LeaderEpochsTest.java4MustValidateAfterABreak`.
