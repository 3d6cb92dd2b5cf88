# `abandon` took a blank node's empty replica for a copy

A model tester found it by reading the change that keeps a last copy, and showed it on real processes. A topic had been
released to a cluster that was then lost, and a source node was started blank, as the runbook allows. `abandon` listed
"latest writes" for a partition that had lost everything. Below feature level 4 it then started at offset 0, so a consumer
skipped new records with no error. The last release got this right.

A node with a new journal starts every first leg that names it, empty. It used to drop that replica when it heard the
later route. Now it keeps it while the members are gone, and `abandon` counted it. The first try did not show it, because
the catalog had been lost too, and the blank node had yet to start anything.

`Abandonment` now leaves blank replicas out, and `Salvager` starts empty in place of one. Dropping them earlier would not
have covered a node that has not heard the route. It costs nothing.

Test: `AbandonStoriesTest.theEmptyReplicaOfABlankSurvivorIsNoCopy`.

**The same mistake in `Stranding`**, found by reading. A seal had named survivors that were then emptied. Their blank
replicas passed for copies that could open that leg, so `abandon` listed nothing and the partition stayed down. They no
longer count there either: `AbandonStoriesTest.norDoesItPassForTheSealThatOnlyTheLostClusterHas`.
