# A node lost its leaders in the first long turn of an overload

**Found by** a model that ran `scripts/measure stress` on [too few cores](../stalls-on-seven-cores.md).

**How it showed.** As the load started, nodes were taken for down, and the elections added to the others' work.

**Cause.** Heartbeats come from the protocol loop, so a turn of 600 ms is a silence. Peers are patient only with a node that has already said that it is late.

**Fix.** Once a heartbeat is overdue, the transfer loop tells the watching peers that the node runs (`BusyNotices`). It stops 1.2 s after the last envelope,
so a loop that hangs is still given up. Earlier builds answer the notice as a transfer for another incarnation, with nothing.

**Cost.** The failover from a loop that hangs begins after 1.8 s, not 0.6. Every node now runs the transfer thread, which wakes 17 times a second.

**Test.** `TransferTest.aLongTurnIsMadeKnownToWatchingPeersUntilItLooksLikeAHang`. On three real nodes, `ptrace` stopped one protocol thread three times for 1 s.
Both peers took it for down each time without the fix, and never with it, also under TLS. After a stop of 3 s they did in every build.

**Not fixable.** A pause of every thread, by the collector or the host, sends exactly what a frozen node sends: nothing. Only a slower failover from every freeze
would spare it, and a silent node may cost clients only about 1.5 s. `YieldingStoriesTest.theFirstStallOfAnOverloadElectsNobody` shows that, and is expected to fail.
