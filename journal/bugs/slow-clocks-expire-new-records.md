# Two wrong clocks expired new records

**Found by** a model tester of the core.

**How it showed.** Two of three clocks were 8 days behind under a write. Once they were right, all 100 records expired, under a retention of 7 days. Two clocks that jumped ahead expired a whole log.

**Cause.** A record's age was the difference of two readings of the wall clocks, with no check by monotonic time.

**Fix.** Records and tombstones age by the realm's second slowest clock, which no date is earlier than (`RealmClock`). Every node compares it with monotonic time.
A step forward of 1 s or more goes to its peers at once, and from level 10 into the catalog, so it outlasts restarts and moves. Dates before the step's end move up by its length, at most to that end (`ClockSteps`).
A step that the clocks have undone is ignored, or all records would be dated in the future.

A memory of each node's own was the first idea. The leader that restarts in the tester's script has none.

**Cost.** Nothing shows whether the clocks were wrong before a step or after it. So older records stay for its length longer, at most for one more retention, and once more if the true time reaches the end of an undone step.
One clock that jumps ahead can cause a step of two minutes. Two slow clocks hold up the whole realm's expiry.

**What is left.** Below level 10, a step is forgotten once a partition's members have all restarted or changed.

**Tests.** `ClockStepsTest` and `ClockStoriesTest`, where `recordsExpireOnceMostClocksAgree` had demanded the loss.
