# A plain batch overtook earlier ones when its leader lost the lead and got it back

**Found by** the simulator's seeds of adoption, in 3 of 800.

**How it showed.** A producer without idempotence had two acknowledged batches stored in the wrong order, after two handoffs 55 ms apart.

**Cause.** Its node lets a batch follow those under way if they went to the same node. That node had passed them on to the leader between, and got them back after the later one.
A fronted partition makes that likelier, as batches wait at each leader for Kafka.

**Fix.** They must also have gone in the same leader epoch (`Calls.Remote`).

**Left.** A batch whose node has not heard of the new epoch can still overtake. One later seed in 350 fails in what seems to be that way (`--kind adoption --seed 1334`).
The leader could hold it while it awaits batches of that node which it passed on under a later route. That is not built.

**Cost.** After a renewal, a plain batch waits once for the answers to those before it.

**Tests.** `FrontStoriesTest.aPlainBatchDoesNotOvertakeOneThatItsLeaderPassedOnBeforeItLedAgain`.
