# A SCRAM user on a plaintext Kafka closed Baton's clients

**Found by** a model tester of the fixes for adoption and security.

**How it showed.** One credential was added to Kafka in the hold. After 3 s every node of Baton closed every client, and `baton status` showed nothing.

**Cause.** The catalog got users that no listener of Kafka's asked for, and a node without logins closes its clients once the realm has users.

**Fix.** Only the credentials of a mechanism that a broker's listener offers are copied (`AccessDifferences`), and those copied earlier are removed.

**Tests.** `CatalogDifferencesTest.aCredentialThatNoListenerAsksForIsNotCopied`, and on real nodes `AdoptedLoginsIT.aUserOfAKafkaWithoutLoginsClosesNoClient`.
