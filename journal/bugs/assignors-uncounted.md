# A member's assignors were not counted

**Found by** the model tester of the limits that follow the heap, by reading.

**How it showed.** A shard with room for 1 MiB took newcomers after a member had joined with 8,000 assignors.

**Cause.** A join was charged until its group was logged, and then only by its logged bytes. An assignor takes about ten
there, and 200 in Kafka's objects.

**Fix.** `ShardBudget` charges each beyond a member's fourth, also when a group is loaded.

**Cost.** None for stock clients.

**Test.** `CostlyRequestTest.soDoAMembersAssignors`.
