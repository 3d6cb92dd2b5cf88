# A node with an old catalog said that a deleted topic already exists

**Found by** a model tester that checked a record of clients' requests against the promises.

**How it showed.** With its link to the catalog's leader cut, a node answered `TOPIC_ALREADY_EXISTS` for a deleted topic,
and described an old config.

**Cause.** The admin APIs asked for the catalog to be confirmed, and went on when that failed. Only a topic's absence was
held back.

**Fix.** `Outcomes.obstacleTo` refuses every item of a request whose catalog was not confirmed. With only one link down
the node now [confirms it through another](one-link-lapses-leader.md).

A denial by ACLs is final too, so a node that could not confirm one closes the connection instead.

**Cost.** While the catalog is out of reach, DescribeConfigs and DeleteRecords fail retriably, and a client that asks for
what it may not have is disconnected.

**Test.** `LateChangesTest.aCatalogThatCannotBeConfirmedGivesNoFinalAnswer` and
`RevocationTest.aNodeThatIsNotSureOfADenialClosesTheConnectionInstead`.
