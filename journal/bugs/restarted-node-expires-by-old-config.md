# A node that restarted in a cut expired records by its old config

**Found by** the model tester of storage.

**How it showed.** A node was down while retention was raised, and started while its cluster was cut from the catalog's.
It was given leaders, and deleted 200 of 600 acknowledged records.

**Cause.** After 5 s a node serves from its own copy of the catalog, and that set the flag which retention took for
"confirmed".

**Fix and cost.** Retention no longer has the flag: [each trim confirms the catalog](raised-retention-ignored-in-cut.md).

**Test.** `RetentionStoriesTest.norDoNodesThatHaveStartedFromTheirOwnCopies`.
