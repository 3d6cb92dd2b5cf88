# The Kubernetes steps could not initialize the cluster

**Found by** a model tester (the manual's procedures).

**How it showed.** `init` in a pod was told that its secret only reads.

**Cause.** With named operators, the realm's secret was a viewer's, and no pod has another.

**Fix.** The realm's secret may run `init`, but not with `--adopt`. Its holder can act as a node anyway. The command also drops the node's heap
settings, and the page says that removed ids do not return.

**Cost.** The audit names no operator for such an `init`.

**Test.** `GateTest.theRealmsSecretOnlyStartsACluster`.
