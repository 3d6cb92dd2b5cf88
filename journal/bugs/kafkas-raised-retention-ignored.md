# An adopted partition expired records after Kafka had lifted their retention

**Found by** a model tester of adoption.

**How it showed.** Baton was cut from Kafka's controller, and relayed `retention.ms=-1` to a broker, which acknowledged it. All 300 records expired 4 s later.

**Cause.** [The check before a trim](raised-retention-ignored-in-cut.md) confirmed the catalog, which until `retire` is itself only a copy.

**Fix.** Expiry and compaction also ask whether the catalog has Kafka's configs (`CatalogCopy.confirmWithKafka`). Some node then reads the controller's high watermark,
waits for its view to reach that, and for the catalog to agree with such a view (`CatalogLag`). The plan, the release and `retire` take a fresh view in the same way.

**Cost.** Nothing expires while no node reaches the controller, or while the catalog refuses one of Kafka's configs. `status` says so.

**Rejected.** A mark in the catalog would need a write for each check, as Kafka's offset rises twice a second. Demanding agreement with the latest view would starve under steady changes,
so the envoy also compares with the view that it has just copied.

**What remains.** A deposed controller answers until it notices, for up to about 3 s. That is reasoned, and was not run.

**Test.** `AdoptionStoriesTest.nothingExpiresUntilKafkaHasConfirmedTheRetention`, and `CatalogLagTest`.
