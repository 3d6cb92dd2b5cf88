# Before `retire`, Baton acknowledged a revocation and did not enforce it

**Found by** a model tester of adoption.

**How it showed.** The catalog's leader was cut from Kafka's controller. An ACL and a password were deleted through another node, and both still worked 45 s later.

**Cause.** Kafka's acknowledgement was passed on at once, only that leader copied changes, and the lease confirmed only the catalog.

**Fix.** A relayed change of users, ACLs or `min.insync.replicas` is answered once the node's catalog has it, or else times out after 10 s (`AdoptedApis`).
The lease is renewed only while the catalog grants nothing that a fresh view of Kafka does not. [Another node takes over the copying](one-link-fences-all-nodes.md),
which no longer waits for the brokers' configs. By reading, an envoy that woke from a pause could repeat an old grant over its successor's revocation. It now gives up once a later view is copied (`CatalogCopier`); that has no test.

**Cost.** **With logins on, Baton stops serving once no node has reached Kafka's controller for a lease**, 30 s by default. Brokers cannot stand in, as they do not show a changed password.

**Test.** `RelayedChangesTest`, `RevocationTest.untilKafkaIsRetiredTheCatalogAloneRenewsNoLease` and `CatalogLagTest`.
