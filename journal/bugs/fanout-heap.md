# One large message killed the leader when many consumers waited for it

**Found by** the model tester of the Kafka port.

**How it showed.** 2,500 consumers waited at the end of a partition. A message of 1 MB ended its leader, and the next
one the new leader.

**Cause.** Each waiting poll read a copy of its own, all in one turn, and nothing counted them.

**Fix.** They take turns at [one budget for reads](backlog-readers-kill-cluster.md). Their answers also wait while
clients have too much unread.

**Cost.** The last consumer gets the message later.

**Test.** `ReadRoomTest.consumersOfOneLargeBatchGetItInTurnWhateverLimitTheyGive`.
