# `abandon` and `recover` took a firewall's rejection for a stopped node

A known issue, left by [the first fix](abandon-of-a-cut-off-cluster.md). A running cluster behind a firewall that rejects connections was abandoned
with no question, and went on acknowledging writes.

**Cause.** `StoppedNodes` took any `ConnectException` for proof that nothing listens.

**Fix.** A failed connection proves nothing. A node counts as stopped only if its address is the command's own machine and the command can bind that port,
or if another node or a signpost answers there. Anything else needs `--stopped`.

**Cost.** A script that abandons stopped nodes on other machines must add the flag. A tunnel or proxy on the command's machine, advertised as the node's address,
is still taken for the node.

**Test.** `OperatingTest.soDoesOneWhoseConnectionsAreOnlyRejected`.

## A change of address

`recover` asked about a replaced node only while the catalog had its old address, which a catalog with a quorum soon overwrote. From level 10 it keeps each node's
last four (`FormerAddresses`). So a node that moved long ago and then loses its disk needs `--stopped` too. The test is `RecoveryStoriesTest.soDoesOneWhoseNewAddressTheCatalogHasTaken`.
