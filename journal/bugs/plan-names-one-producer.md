# A plan named one of three applications at risk

**Found by** a model tester who followed the runbook.

**How it showed.** Three applications on one library produced without idempotence. The plan gave a count of connections and one example,
although the runbook says to turn idempotence on in the producers that it lists.

**Cause.** `ClientKinds` and `ClientRisks` kept one example for each library and risk.

**Fix.** They also keep the first 50 client ids in alphabetical order, and the plan says when there are more. A row for each id was not built:
ids often differ by instance, so one large application would push the other libraries out of the plan's 100 rows.

**Cost.** Up to 5 kB for each library in a node's answer to a plan. Applications that keep their library's default id still look alike,
and a node of an earlier release gives no ids.

**Test.** `ClientRisksTest` and `MigrationIT`.
