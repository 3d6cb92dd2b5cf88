# A plain batch overtook earlier ones after two handoffs in a row

**Found by** the simulator's seeds of adoption, in 3 of 800, and after a first fix in 1 of 350 (`--kind adoption --seed 1334`).

**How it showed.** A producer without idempotence had two acknowledged batches stored in the wrong order, after two handoffs 55 ms apart.

**Cause.** Only the node that a batch starts from kept it behind those under way. A former leader that passed batches on did not, since one may come round to it again and would have waited for itself.
So if the first node had not heard of either handoff, the former leader sent one batch to the second leader, and the next straight to the third, or stored it itself.

**Wrong guesses.** That the lead must return to the same node, and that the first node could tell by the leader epoch (`Calls.Remote`). That fixed only the case in which it has heard of the new epoch.
Nor does it take an adoption, which only makes batches wait longer at each leader. Two ordinary handoffs do it.

**Fix.** Every node on the way keeps the rule, for each sender and number of hops (`BatchLines`). A batch that comes round has made more hops, so it is in another line.
The sender's leader epoch would not do in the place of the hops: while Baton's nodes are Kafka's brokers, a failover does not raise it.

**Left.** A node of 0.11.0 or earlier does not count hops, so batches that pass through one are as they were.

**Cost.** After a second handoff, a plain batch waits at the former leader for the answers to those before it.

**Tests.** `PassedOnBatchStoriesTest`, and `FrontStoriesTest.aPlainBatchDoesNotOvertakeOneThatItsLeaderPassedOnBeforeItLedAgain`.
