# With logins on, one broken link stopped a node's partitions

**Found by** a model tester that checked a record of clients' requests against the promises.

**How it showed.** With the link between one node and the catalog's leader cut, the node lost its lease after 30 s and
turned all clients away, while it went on leading.

**Cause.** A call to the catalog went only straight to its leader, and the leader fed only nodes that it saw up.

**Fix.** Once that leader has been down for 1 s, a node sends its barriers and changes for control and the catalog through
another member or node, and after a failure through the next. Only the node that a call starts from does so, so it cannot
circle. The leader asks two relays to feed each node that it cannot reach. Relays already report whom they reach.

**Cost.** The ids of nodes that are down travel with the appends to those two relays.

**Test.** `CatalogStoriesTest.aNodeThatIsCutFromTheLeaderStillConfirmsAndChangesTheCatalog`.
