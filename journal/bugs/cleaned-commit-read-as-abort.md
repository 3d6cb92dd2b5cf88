# An adoption took a commit that Kafka had cleaned for an abort

**Found by** a model tester of adoption.

**How it showed.** Kafka's cleaner ran while the copy was inside a transaction. After the cut `read_committed` got 0 of 50 rows, and the report passed.

**Cause.** The cleaner gives a spent marker a delete horizon, which lengthens its timestamp delta. `BatchHeaders` read the type at a fixed place.
With a delta of five bytes it also took an abort for a commit.

**Fix.** The marker's varints are parsed. Replicas must fold alike, so below level 10 the fold still lists wrong aborts. Readers and compaction ignore that part of the list, and
scan the records (`Aborts.listedFrom`). That also corrects what the release of level 9 has stored. The report checks the aborts that Baton serves against the markers (`OutcomeCheck`).

**Not built.** An entry that rewrites the list would have had to wait for the raise.

**Cost.** `read_committed` reads twice what was imported at level 9, up to the log's last transaction.

**Tests.** `AdoptionStoriesTest.aMarkerThatKafkaHasCleanedKeepsItsMeaning`, `UpstreamFoldTest.aMarkerIsReadWhateverItsDeleteHorizon` and `LogComparisonTest.batonMustHideWhatItsMarkersAbort`.
