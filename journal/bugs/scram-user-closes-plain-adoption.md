# A SCRAM user on a plaintext Kafka closes Baton's clients

**Open, with no attempt and no test yet. Found by** a model tester of the fixes for adoption and security.

**How it shows.** One credential was added to Kafka 3.9.1 in the hold. After 3 s every node of Baton closed every client, and `baton status` showed nothing, in 3 runs of 3.

**Cause,** by reading. `CatalogDifferences.ofUsers` copies users that no listener of Kafka's asks for, and a node without logins closes its clients once the realm has users.
