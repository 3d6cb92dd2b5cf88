# `baton audit` never listed what was done while the catalog had no quorum

**Found by** a model that wrote a test for this known issue. It has shown only in the simulator.

**How it showed.** A `user block` that was carried out with the catalog out of reach was still missing from the trail once the catalog was back.

**Cause.** The node tried once to record the outcome.

**Fix.** It keeps up to 100 actions that were carried out and not recorded, and tries every 5 s (`NodeAudit`). They keep their times, and are listed where they arrive.

**Cost.** One call every 5 s while any waits.

**What remains.** They wait in memory, so a restart loses them. The node's log still has them.

**Tests.** `AuditStoriesTest.whatWasDoneWhileTheCatalogHadNoQuorumIsRecordedOnceItHas`. `andThoughItsNodeHasRestartedMeanwhile` is expected to fail.
