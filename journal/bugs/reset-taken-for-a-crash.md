# A cut that reset connections lost and doubled kafkajs's messages

**Found by** a model that read [the fix for short cuts](short-cut-loses-and-doubles.md).

**How it showed.** A firewall rejected the packets between nodes with resets, for 3 s at a time, before and in a move. kafkajs lost 1 message that it called sent, and stored 4 twice.

**Cause.** Any end of a peer's connection was taken for the end of its process. Batches that were forwarded to it were called unknown after 500 ms, and not after 10 s.

**Fix.** Only an orderly close counts as that. A node only writes to a connection that it has dialled, so it has nothing unread there, and the kernel closes it in order
however the process ends. After a reset the peer is silent, as behind a firewall that drops packets, unless it dials again.

**Tried first.** Waiting 10 s after any close. Every crash would then stall each producer without idempotence for that long, where the client test allows 3 s.

**Cost.** Where a middlebox turns a crash's close into a reset, failover waits for missed heartbeats, and producers that a retry harms for up to 10 s.

**A proxy's orderly close** still looked like a crash. Now a close shows nothing while another member of the partition reaches that node, or while no other node of its cluster is in reach, as when a proxy
between two clusters goes. So if a whole cluster is killed just after a handoff, a new connection's first batch without idempotence waits up to 10 s, as after a loss of power.

**A proxy that closes all the connections of one node**, and of no other, leaves the others with just what they see at a crash. So after a close they now ask for `/healthz` at its admin address (`LivenessProbe`).
If it answers, it counts as silent. With real nodes behind such proxies, one of two cuts of 4 s called a forwarded batch unknown before that, and neither did after it.
Each crash now costs every peer one refused connection.

**If that address is behind the proxy too**, nothing answered, and the cut still passed for a crash. So a close now has to prove itself. Each end of the handshake sends a hash of the connection's
two addresses and ports. If they agree, no proxy ended the connection, and the close came from the peer's own machine. Any other close starts the failover as before, but the node counts as silent until it is back or has a new incarnation.

Three real nodes, with raw writers that retry through a node that must forward. Each figure is from three faults.

| | Before | After |
|---|---|---|
| Proxies close and stay away for 4 s: messages stored twice | 6 | 0 |
| The same: longest wait without idempotence | 0.65 s | 4.2 s |
| `kill -9`, no proxy: with idempotence, and without | 0.22 s, 0.69 s | 0.14 s, 0.70 s |
| `kill -9` behind proxies: the same | 0.12 s, 0.71 s | 0.13 s, **10.2 s** |

**Rejected.** Waiting after every close, which would cost each crash those 10 s. And taking a refused connection for proof, as a proxy that has gone refuses too.

**Cost.** The last row. NAT between nodes counts as a proxy.

**An earlier release** sends no hash. At first it counted as a proxy too, and its crash in a mixed realm made plain writers wait 10.3 s. Its connection now counts as direct if it came from its advertised host to the listener's advertised address and port (`Ends`). They then waited 0.66 s.

**What remains.** A transparent proxy that keeps all four of those numbers, closes all of one node's connections and no other's, and hides its admin address as well.

**Tests.** In `PeerTransportTest`, `aConnectionThatIsResetDoesNot` and `aProxysOrderlyCloseIsNotTakenForThePeers`. In `PlainBatchesTest`, `andAcrossACutAtAProxyThatClosesItsConnectionsInOrder`,
`aCloseIsNoCrashWhileAnotherMemberReachesTheLeader` and `norIsACloseOfAllItsConnectionsIfItMayStillRun`. `LivenessProbeTest` has the verdict on a close.
