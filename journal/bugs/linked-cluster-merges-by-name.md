# A target that kept the source's name became part of it

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** Three new nodes with their own seeds, a `link` and the sample's `cluster=main` were given most
members of half the partitions.

**Cause.** Links and seeds are greeted alike, so the nodes registered with the cluster of their name.

**Fix.** A node with an empty disk does not listen to a cluster of its own name that its link leads to (`LinkCheck`). It
logs why, and `init` is refused with the same words. It also knows such a cluster by another store, in case the link
spells the address differently.

**Cost.** None.

**Test.** `LinkedNodeTest`.

**What failed.** The first fix made the node exit. That would also have kept out a node with a new disk whose own cluster
had taken over one of the linked addresses. A seed that is in the realm now settles it.
