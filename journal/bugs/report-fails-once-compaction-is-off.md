# The report calls a topic damaged once its compaction is off

**Found by** a model tester of adoption.

**How it showed.** Six held topics went from `compact` to `delete` after both sides had cleaned. `move report` then called 5 damaged, at every repeat, while `verify` passed. 7a67c960 does so too.

**Cause.** `LogComparisons.compare` picks its mode by today's policy, though each side compacted by itself before.

**Fix.** A topic that the catalog has ever seen with compaction is compared as a table.

**Cost.** None.

**Test.** `AdoptedLogsIT.theReportPassesOnceCompactionIsOff`, with `-Dbaton.adoption=true`.
