# Clocks that are set forward while every node is down expire records

**Found by** reading, while [jumps under running nodes](slow-clocks-expire-new-records.md) were fixed.

**How it shows.** In the simulator, all nodes stop and start with clocks 8 days ahead. Records that are seconds old expire, under a retention of 6 days.

**Cause.** A jump is found by comparing wall time with a running node's monotonic time. With none running, it looks like an outage of that length.

**Fix.** A machine's monotonic time runs on without the node. So each node saves how far the realm's clock leads it, with Linux's id of the boot, and its next run
in that boot compares the two (`RealmClock`). Records age by the true length of the outage.

**Cost.** One small file, written at each boot and jump. A node that was down during a jump records it once more, which can keep records for one more retention.

**What cannot be fixed.** After a reboot of every machine, disks and clocks are the same in both cases. Counting no such outage would keep the records, but would
keep all others past their retention after each real one.

**Tests.** `ClockStoriesTest.recordsAgeByTheTrueLengthOfAnOutageInWhichTheClocksAreSetForward`. `clocksThatAreSetForwardWhileEveryMachineIsOffExpireNothing` is expected to fail.
