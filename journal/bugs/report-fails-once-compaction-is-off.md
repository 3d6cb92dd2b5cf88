# The report calls a topic damaged once its compaction is off

**Open. Found by** a model tester of adoption.

**How it showed.** Six held topics went from `compact` to `delete` after both sides had cleaned. `move report` then called 5 damaged, at every repeat, while `verify` passed. 7a67c960 does so too.

**Cause.** `LogComparisons.compare` picks its mode by today's policy, though each side compacted by itself before.

**Fix left to try.** Compare as compacted if the topic has had compaction at any time since the copy began. The catalog has `was_compacted`.

**Test.** `AdoptedLogsIT.theReportPassesOnceCompactionIsOff` shows it, with `-Dbaton.adoption=true`.
