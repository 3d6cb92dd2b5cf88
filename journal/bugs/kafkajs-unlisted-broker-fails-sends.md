# A broker left out of Metadata broke idempotent kafkajs

**Found by** a model tester who read [the change that left it out](W6-kafkajs-drain.md).

**How it showed.** Eight tasks shared one idempotent producer. After a drain or a move, with no fault, most such
producers failed every later send to the moved partitions, and 6 messages that were reported as sent were missing.

**Cause.** Idempotent kafkajs queues its sends for each broker behind a lock of its own. When a refresh no longer lists
that broker it disconnects, and the queued sends fail. Its retry then skips the brokers that have answered, and reuses
sequence numbers. The client test did not show it.

**Fix.** A node is left out only on a connection that has produced as kafkajs does without idempotence. Any other
kafkajs producer has followed once it has refreshed through the leaving node itself, and has written nothing there for
1.5 s.

**Cost.** kafkajs refreshes through any of its brokers. If no refresh shows that it has followed, a drain or `retire`
waits the full 6 minutes.

**Test.** `DismissalTest.listsEveryNodeForAKafkajsThatMayBeIdempotent` and
`waitsForAnIdempotentKafkajsUntilItHasHeardThatTheNodeLeadsNothing`.
