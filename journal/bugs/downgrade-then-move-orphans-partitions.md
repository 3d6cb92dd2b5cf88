# A move just after a group's last KIP-848 member left gave its partitions no owner

**Found by** a model tester (groups).

**How it showed.** The group showed as Stable, and its classic member kept two partitions of four.

**Cause.** Kafka logs a classic group only as a rebalance ends. That one is due, its new generation, the ids that it has
handed out and the members' other assignors are all in memory, and in Baton every planned step changes the coordinator.

**Fix.** `Rosters` logs all of those, by comparing the group with its last roster after each operation and timer, and
puts them back at load. A roster names the record of Kafka's that it amends, so it is void once an earlier build has
logged the group. Departures are still logged for those builds, and are now replayed before any request.

**Cost.** Keys `ff08` and `ff09`, which earlier builds ignore. A member with several assignors, as Java's default has,
takes one more key with all their metadata. A rebalance takes about two more writes.

**Test.** `RosterTest`. After every operation of a seeded history it loads a second coordinator from the log, and
compares their answers.

**Not logged.** A member whose first join is unanswered: before JoinGroup v4 its repeat gets another id, and the
rebalance would wait for the first.
