# Repeating `move start` undid `move limit`

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** A move that had been slowed to 20 kB/s went back to 1 MB/s.

**Cause.** A repeated start took all its limits from the request.

**Fix.** It keeps the lower of each limit, and any that it leaves out.

**Cost.** Only `move limit` raises a limit.

**Test.** `RepeatedMoveStoriesTest.aRepeatedStartRaisesNoLimit`.
