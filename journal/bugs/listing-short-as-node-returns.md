# A listing of groups was short when a node came back in the middle of it

**Found by** a model tester that checked a record of clients' requests against the promises.

**How it showed.** A paused node woke between an admin client's Metadata and its ListGroups. The listing lacked that node's groups, with no error.

**Cause.** A node [answers for the coordinators that it leaves out of Metadata](listing-silently-short.md). It judged that when it was asked for
the groups, and by then it named the coordinator again.

**Fix.** A node counts as left out for 2 s after it has become a broker.

**Cost.** Its groups are listed several times meanwhile. A client that takes over 2 s between its requests can still miss groups whose
coordinator changes just then, as on Kafka.

**Test.** `ListingTest.aNodeListsTheGroupsOfACoordinatorThatItLeftOutAMomentAgo`.
