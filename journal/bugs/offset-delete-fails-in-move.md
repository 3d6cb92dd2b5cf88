# Deleting offsets failed in a planned move

**Found by** a model tester, who had the clients and connectors.

**How it showed.** Twelve Java admin clients set and deleted their groups' offsets through three moves. About 20 deletions failed with
`COORDINATOR_LOAD_IN_PROGRESS` or `NOT_COORDINATOR`.

**Cause.** Deletions share their code with commits, which carry such errors for each partition. Admin clients repeat a deletion only after
an error for the whole request, which is how Kafka gives them. One way to the error was a change of coordinator while the origin made sure that
its client still waited: the confirmation was of the old term, and the new coordinator could not ask for another.

**Fix.** A deletion's retriable error is also the whole response's. A coordinator asks anew if the confirmation is of an earlier term, which
also spares the resets and group deletions of admin clients that repeat nothing. The origin still gives up after 2 s.

**Tests.** `LateRequestTest.deletionsSpareNewerCommits` and `itDoesSoIfTheCoordinatorChangesWhileItIsProbed`.
