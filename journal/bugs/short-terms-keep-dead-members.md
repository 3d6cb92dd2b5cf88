# A dead member stayed while its coordinator kept changing

**Found by** the project's own journal.

**How it showed.** With a new coordinator more often than every 5 s, a dead member kept its partitions for ever.

**Cause.** A member was logged as overdue only after 4 s of one term, and each term gave it 5 s of grace.

**Fix.** Each term logs when it began. From the third short term in a row, every member counts as overdue until it is
heard. The grace is gone once a member is 30 s of served time past its session's end. Below feature level 4 nothing
changes, as a coordinator of 0.1.0 would hear a member and leave its mark.

**Cost.** One write for each term, and two for each member while terms are short.

**Test.** `SilenceTest.norAnyLastsAsLongAsItsGrace` and `aLivingMemberStaysThroughShortTerms`.
