# A storm of TLS logins admitted nobody

**Found by** a model tester (large counts).

**How it showed.** 8,000 clients dialled a node with an RSA-4096 key at once. None logged in within 50 s, while the node burned 133 CPU seconds. A node without client threads also lost its leads.

**Cause.** A loop signed for every hello as it came, so each client's second message waited behind everybody's first. The limit of 10 s counted that wait, so all were closed and began again.

**Fix.** A thread beside each client loop runs the handshakes, the oldest first (`HandshakeQueue`). A connection is in that queue only while its bytes wait, so silent ones hold no place, and one that has hung up costs no signature.
Neither the handshake's limit nor the login's counts a wait for the node.

**Not chosen.** A limit on the logins under way, as slow clients would fill it. Slices of time on the loop, as one signature takes 6 ms, and on a small node that loop also replicates.

**Tests.** `ClientSocketTest.handshakesTakeTurnsBesideTheLoopAndThoseThatLeftCostNothing` and `LoginTest.aWaitForTheNodeDoesNotCountAgainstALogin`.
