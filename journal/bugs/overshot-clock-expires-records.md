# Clocks that overshot and were set right expired new records

**Found by** a model tester who reviewed [the fix for jumps](slow-clocks-expire-new-records.md).

**How it showed.** All clocks were 8 days behind under a write, and were then set an hour too far. After a rolling restart, or a second jump, they were set right, and all 100 records expired.

**Cause.** A step is ignored once the clocks are back before its end, however little of it was undone. The rest was recorded anew only for the last step, and from memory.

**Fix.** A node that sees a step back works out what is left of every known step, the catalog's too, and records that (`ClockSteps.startOfJump`).

**Cost.** Records can stay for one more retention, as after any jump. The test's first draft did not allow for that.

**Test.** `ClockStoriesTest.norDoesOneThatOvershotAndIsCorrectedAfterRestartsOrAnotherJump`.
