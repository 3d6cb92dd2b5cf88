# Clocks that were set forward while every node was down expired records

**Found by** reading, while [jumps under running nodes](slow-clocks-expire-new-records.md) were fixed.

**How it showed.** In the simulator, all nodes stopped and started with clocks 8 days ahead. Records that were seconds old expired, under a retention of 6 days.

**Cause.** A jump is found by comparing wall time with a running node's monotonic time. With none running, it looks like an outage of that length.

**First fix.** A machine's monotonic time runs on without the node. So each node saves how far the realm's clock leads it, with Linux's id of the boot, and its next run
in that boot compares the two (`RealmClock`). Records age by the true length of the outage.

**Second fix.** After a reboot of every machine, disks and clocks are the same in both cases, and this was called impossible. But keeping the records is safe in both.
Each node saves the realm's time once a minute. After a reboot it looks for a witness: a peer that has accounted for all time up to now, and whose clock is not behind.
With none, the time since any node last ran is recorded as a jump. Records and tombstones keep the ages that they had. Producers and transactions already aged by running time.

**What a review found.** The second fix kept records too long in three ways. A cluster that was off waited only 3 s for a witness, so a link that returned later stopped the whole realm's retention, under writes.
It now waits a minute for every node, and for the catalog without end. A leader also set its timer by an outage that a witness then disproved. And below level 10 the time was never saved again,
so each restart of all nodes took the whole time since the outage for another.

**Cost.** After a true outage of every machine, records stay longer by its length and up to a minute, at most for one more retention. No disk fills for that: nothing was written
meanwhile, so it holds one retention of writes, as before. Each node writes a small file once a minute. A node that was down during a jump records it once more.

**Rejected on paper.** The newest record's date would need no file, but an idle realm that reboots daily would never expire anything. A time in the catalog would wake every node each minute.

**What is left.** Scheduled messages are due by the wall clocks, so most clocks that are set forward deliver them early. A disk that only an earlier release has used knows no last time.
If the catalog's cluster was off, and then hears no other for a minute, its outage counts for the whole realm.

**Tests.** `ClockStoriesTest.recordsAgeByTheTrueLengthOfAnOutageInWhichTheClocksAreSetForward`, `recordsAgeByRunningTimeOnceEveryMachineHasBeenOff` and the five after it.
`CompactionStoriesTest.oneStaysIfTheClocksAreSetForwardWhileEveryMachineIsOff`.
