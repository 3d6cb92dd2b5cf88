# A change of Kafka's leader during the copy revived a key

**Found by** a model tester of adoption.

**How it showed.** The copy read a value from a broker whose cleaner lagged, and went on at one that had removed both the value and its tombstone.

**Cause.** The copy was trusted for `delete.retention.ms` from its start. That holds for one broker, but each cleans by itself.

**Fix.** [No time is trusted](raised-tombstone-time-revives-key.md). The first broker may lead again by the comparison, so a tombstone that only Kafka has is followed up too.

**Cost.** A third reading of a side, if only the other has some tombstone.

**Tests.** `LogComparisonTest.compactedLogsMustGiveTheSameTable`.
