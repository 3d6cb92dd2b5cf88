# Three stalls that were listed as known, and have no fix

**Found by** the model that listed the known bugs, in this journal's own figures.

| Bug | What was done | Outcome |
|---|---|---|
| Moves with TLS and SCRAM waited 2.9 to 4.6 s on 8 cores, at 0.1.0 | One move of three nodes to three under the bench's `small` load, all on 3 cores, with the quick compiler only | It passed with a worst wait of 1.94 s, and no error or rebalance. That is a lighter load, so the old figure is not refuted |
| [A slow or lossy link](../slow-nodes.md) in mid-move stalls writes for over 3 s | Nothing was built or measured | Open. Judging delay as slowness once made each heir slow in turn, and a server cannot shorten a client's TCP back-off |
| [A node that has just started](../a-tree-of-relays.md) can name an old leader | Nothing was built or measured | Open. A route is only a hint, so the client is refused or forwarded. A proof would be a census at each start, which a silent node would hold up |
