# After one outage of Kafka, no group moved again

**Found by** a model tester (adoption with a client's credentials).

**How it showed.** After a broker's restart, or a loss of Kafka for 15 s, groups got `COORDINATOR_LOAD_IN_PROGRESS` for ever, the release never ended, and no fence was renewed.

**Cause.** `LookUps` passes over a broker that has failed to answer. Only its methods for the status probed such a broker, and nobody called those on the fences' own instance.

**Fix.** Whoever passes over a silent broker probes it, so no caller has to know.
The poll had a like fault: while it had an informant it never fell back on the file's addresses, so it lost a Kafka whose brokers had all moved.

**Tests.** `LookUpsTest.askingAloneFindsSilentBrokersAgain`, `KafkaPollTest.brokersThatAllHaveNewAddressesAreFoundThroughTheFile`.
