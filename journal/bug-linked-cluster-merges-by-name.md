# A target that kept the source's name became part of it

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** Three new nodes with their own seeds, a `link` and the sample's `cluster=main` were given most
members of half the partitions.

**Cause.** Links and seeds are greeted alike, so the nodes registered with the cluster of their name.

**Fix.** A node with an empty disk refuses to run if its link leads to a cluster of its own name (`LinkCheck`). It also
knows such a cluster by another store, in case the link spells the address differently.

**Cost.** None.

**Test.** `LinkedNodeTest`.
