# `abandon` left out topics that the asked survivor had missed

**Found by** the model tester of the operator's tools.

**How it showed.** A survivor was down while a topic was created. Plain `abandon` through it did not list that topic,
which then lost everything.

**Cause.** The list came from that node's copy of the catalog, which nobody fed once the leader was gone.

**Fix.** [The same referral](recover-ignores-later-linked-cluster.md) as for `recover`.

**Test.** `StaleCatalogStoriesTest.norDoesASurvivorThatWasDown`.
