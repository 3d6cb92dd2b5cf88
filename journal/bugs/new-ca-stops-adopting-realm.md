# A new CA cut every node off from an adopted Kafka

**Found by** a model tester (the operator's tools).

**How it showed.** Within 30 s of Kafka's new certificates, all nodes had lapsed.

**Cause.** Nodes watched the properties, but not the stores that those name.

**Fix.** A key or trust store that has been written makes the node connect anew.

**Test.** `SettingsWatchTest.aNewTrustStoreIsTakenUp`.
