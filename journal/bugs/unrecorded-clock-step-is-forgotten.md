# A restart forgot a jump of the clocks that the catalog had yet to record

**Found by** a model tester, by reading, and then shown in the simulator.

**How it showed.** The clocks were set forward by 8 days, and the nodes ran for 5 s without the catalog's quorum. After one more restart, all records expired.

**Cause.** A node saved its new lead as soon as it had seen the step, which was then only in memory.

**Fix.** The `clock` file keeps the old lead until the catalog has the step, so the next run finds it again (`RealmClock.passOn`).

**Cost.** Below level 10 the catalog records none, so each restart finds the step anew until the machine reboots, and records stay longer.

**Test.** `ClockStoriesTest.aJumpThatTheCatalogCouldNotRecordOutlastsARestart`.
