# A missing segment halted the node

**Found by** the model tester whose part was storage. A segment was deleted between its write and the next checkpoint,
and the node halted with 70.

**Cause.** Reads allowed for a file that is deleted from outside, and the sync did not. An append made the file anew,
with zeros in front.

**Fix.** A sync or an append that finds a segment missing or cut short reports its records as damaged, before the flush
ends, and they are copied again.

**Cost.** A sync of many segments at once now opens each of them.

**Tests.** `StoreTest.aSegmentThatIsDeletedBeforeItsSyncIsReportedBeforeTheFlushEnds` and
`aSegmentThatIsDeletedWhileItGrowsCostsOnlyWhatItHeld`.
