# Raising `delete.retention.ms` during the copy revived a key

**Found by** a model tester of adoption.

**How it showed.** Kafka removed a value that had been copied, and then its tombstone, which had not. The config was raised, and Baton served the value. The report passed.

**Cause.** A copy was doubted only if it had been behind for longer than the config's present value. The report excused any record that a compacted log lacked.

**Fix.** Every gap or cleaned batch after the first fetch puts the copy in doubt. It is then compared with Kafka's leader by what the logs mean (`LogComparison`):
a record that one side lacks must leave the table as it is, and a transaction must have its marker. The report makes the same comparison.

**Not built.** The least config that the importer has seen misses a change while Baton is down. The earlier check, a sum of checksums, would now have discarded every copy that Kafka cleans meanwhile.

**Cost.** Each cleaned log is read again from both sides before its cut, one at a time on a node, and outside `--copy-rate`. A copy is discarded if Kafka has since removed a
transaction that has a gap before its marker, as an abort may have lain there. A key that an earlier release has revived shows in the report, but only before the release.

**Tests.** `AdoptionStoriesTest.aGapPutsACopyInDoubtHoweverLongTombstonesLast`, `ImporterTest.aCopyThatMeetsACleanedBatchIsCutOnlyIfItComparesEqual` and `LogComparisonTest`.
