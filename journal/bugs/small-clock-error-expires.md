# A clock that was 100 s ahead expired records at once

**Found by** the model tester of the core, while [the larger error](wrong-clock-expires.md) was being fixed. That entry
has the cause, the fix and its cost: peers told their time in whole minutes, and a clock within two was believed.

**Test.** `ClockStoriesTest.aClockThatIsOnlyALittleWrongExpiresNothingEarlyEither`.
