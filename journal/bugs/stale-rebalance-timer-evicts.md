# The timer of a rebalance that was long over evicted a group's members

**Found by** a model's random sequences of joins, syncs, leaves and heartbeats of both protocols, run against the coordinator in one process, in search of "A group operation failed".

**How it showed.** A classic group was in a rebalance when a KIP-848 member joined. A static member then went back to the classic protocol, and took the group with it. When the first
rebalance's timeout came, the other members were removed, and the operation threw.

**Cause.** Kafka's coordinator does not cancel a classic group's join and sync timers when it converts the group.

**Fix.** They are cancelled when the classic group's record is deleted.

A join with an instance id, under an id that was given to a member with none, also threw, before anything had changed. It gets the same answer, with no error in the log.

**Left as in Kafka.** The same sequences reach two other errors in the log:

- A rebalance whose timeout leaves only static members that have not joined says so, and goes on waiting.
- The uniform assignor once failed for a converted group whose classic leader had dealt out partitions that do not exist.

**Test.** `ProtocolChangeTest`.
