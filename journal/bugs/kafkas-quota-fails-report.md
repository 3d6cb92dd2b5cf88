# Kafka's consumer quota failed the report, and blocked a compacted topic's cut

**Found by** a model tester (the operator's tools).

**How it showed.** Both said "not compared with Kafka: null".

**Cause.** Kafka answers a throttled fetch with no topics, and the comparison then began again from the start.

**Fix.** It waits as long as Kafka says, and repeats that fetch.

**Test.** `LogComparisonsTest`.

**Not done.** The quota also paces the copy, and the plan does not say so.
