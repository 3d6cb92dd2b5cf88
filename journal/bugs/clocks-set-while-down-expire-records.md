# Clocks that are set forward while every node is down expire records

**Found by** reading, while [jumps under running nodes](slow-clocks-expire-new-records.md) were fixed.

**How it shows.** In the simulator, all nodes stop and start with clocks 8 days ahead. Records that are seconds old expire, under a retention of 6 days.

**Cause.** A jump is found by comparing wall time with a running node's monotonic time. With none running, it looks like an outage of that length.

**Open.** After a reboot of every machine, disks and clocks are the same in both cases. Counting no outage towards any age would keep the records, but would keep others past their retention after each real outage. That was not tried.

**Test.** `ClockStoriesTest.clocksThatAreSetForwardWhileEveryNodeIsDownExpireNothing`, which is expected to fail.
