# A stopped transactional application held up an adoption for a day

**Found by** a model tester (clients and connectors).

**How it showed.** 90 s after a transactional producer had exited, `move start --from kafka` still refused, and named no remedy.

**Cause.** An id counted as in use until Kafka's partitions forgot its producer, which takes 24 hours by default.

**Fix.** An id that was fenced, and has begun no transaction since, does not count. The refusal names the command that fences it. The tester's script
fences nothing, so it still shows.

**Test.** `AdoptionRemediesIT.aLateTransactionalProducerAndAnOversizedBatchHoldOnlyTheirOwnCuts`, on Kafka 4.4.

**Rejected.** Going by the time of its last write. An hourly job would pass, and be refused after the cut.
