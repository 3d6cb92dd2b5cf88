# `recover` gave up the whole stores of a partition that had started with a leap

A model tester found it by reading, and showed it on real processes. A partition was added to an older topic after the
catalog had been recovered. Then all three of its journals went bad. `recover` kept none of the 1,000 records in its
stores, and all of those of an ordinary partition.

A node with a new journal starts its first legs again, empty, and `recover` knew such a replica by its index of zero. A
first leg that has leapt starts at 2^40, so the empty replica passed for a log and was preferred to the stores.

`SurvivingLog.isBlank` now compares a replica with the first state of its leg, and a blank one has no last entry. It costs
nothing.

Test: `RecoveryStoriesTest.aPartitionThatStartedWithALeapKeepsStoresThatOutliveItsJournals`.
