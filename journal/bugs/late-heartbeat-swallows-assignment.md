# An abandoned heartbeat took its member's assignment

**Found by** a model tester (groups).

**How it showed.** A node woke from a pause and forwarded an old KIP-848 heartbeat. The member was never told of its
partition, and nobody read it.

**Cause.** Kafka sends an assignment only in the answer in which it changes.

**Fix.** The answer repeats the assignment unless the heartbeat came by the same connection as the last. A plain
heartbeat by another connection than a recent one does not advance its member at all, as a raised epoch would have
fenced the living one. Nor does the full heartbeat of a Java member that lacks partitions which it was given: had it
missed them, it would never acknowledge their revocation.

**Cost.** After a change of connection, a member can get partitions one heartbeat later.

**Test.** `MemberEpochTest`. It also has a KIP-848 join during a classic group's first rebalance, which failed inside
Kafka's code and is now told to try again.
