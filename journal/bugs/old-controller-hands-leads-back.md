# With one link down in mid-upgrade, leaders changed without end

**Found by** the model tester who tried to break the ways round a broken link. It came with the fix of [another bug](one-link-stops-move.md), and was never released.

**How it showed.** Three nodes of four were upgraded, and the controller was not. With the link between two upgraded nodes down, up to 18 partitions were handed over about every 1.7 s, for as long as the cut lasted. No write failed.

**Cause.** A leader that is cut from a member makes way for the third. Only the new balancer knows to leave it there. The released one gave the lead back.

**Fix** (`Handoff.mayBeHandedBack`). While the controller runs another build, a leader makes way only if its partition has a plan, which no balancer touches.

**Cost.** Until the controller is upgraded, a broken link between two members holds up releases, and writes that need every member, as it did in the last release.

**Test.** `BrokenLinkStoriesTest.itDoesNotGiveWayUnderAControllerOfAnotherBuild`, which failed before.
