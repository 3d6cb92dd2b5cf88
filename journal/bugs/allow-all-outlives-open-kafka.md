# Baton went on allowing everything after Kafka had got an authorizer

**Found by** a second reader, before any release. On real nodes, Kafka's broker refused a fetch, and Baton still served a held topic 40 s later.

**Cause.** Brokers with an authorizer give their configs only to users with that right, which Baton's had not needed. While the brokers were silent, the ACLs that allow everything stayed.
The lease was renewed, since the controllers still admitted Baton.

**Fix.** A controller's authorizer alone ends those ACLs. While only brokers have one, and all of those refuse Baton their configs, the ACLs still stay.

**Test.** `CatalogDifferencesTest.theControllersAuthorizerEndsThatThoughTheBrokersAreSilent`.
