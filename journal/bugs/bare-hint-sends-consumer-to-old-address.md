# A leader hint sends Java consumers to a node's old address

**Found by** a model tester of moves and stops.

**How it showed.** A node came back at a new address, its old one dropped packets, and it became leader. Consumers stood still for 9 to 12 s in 3 of 4
runs, and in none of 3 on 0.7.0.

**Cause.** [Their hints have no endpoints](hinted-rack-stalls-java-consumer.md), so they dial the address that they know.

**Fix.** For 10 minutes after a node has seen another change its address, it gives Java consumers no hint for that one, so they refresh their metadata (`AddressChanges`).
It refers no consumer to it as a follower either. In one run the longest wait was then 0.5 s.

**Not built.** An endpoint with no rack would give a consumer that still has racks, as just after the level is raised, [one node in two forms](hinted-rack-stalls-java-consumer.md).
With no hints at all, every change of leader would need a refresh, which may go to a frozen node.

**What remains.** A node that has started since the change does not know of it. Its consumers have nearly always refreshed to find it.

**Cost.** One refresh for each such change of leader.

**Test.** `ZoneReadsTest.aJavaConsumerIsNotSentByItsIdAloneToANodeWithANewAddress`.
