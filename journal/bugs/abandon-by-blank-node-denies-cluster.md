# Through a blank survivor, `abandon` said that there was no such cluster

**Found by** the model tester of the operator's tools.

**How it showed.** The lost cluster had the catalog, and one survivor was started blank, as the runbook says. Asked through it, `abandon`
ended with "no cluster is named new", and tried no other node.

**Cause.** That node has no copy of the catalog, and took its empty one for the truth.

**Fix.** It answers "not yet" and says why, as it does to `recover`, and the command goes on to the other nodes. It costs nothing.

**Test.** `AbandonStoriesTest.aSurvivorWithNoCopyOfTheCatalogSendsTheOperatorToAnother`.
