# Seeds that fail

**Open. Found by** the simulator, in about 70,000 seeds from 1,000,001 on e295d360. None has been shown on real nodes, and the fault may lie in a check.

| Seeds | What the check says |
|---|---|
| 1016793 | A recovery amid faults gave up a record that a surviving disk had |
| 1021191 | A recovery amid faults halted a node: `SalvagedState.seal` built a history whose open chunk does not reach its end |
| 1032167, 1032976, 1045114, 1068026 | Former members were let go while one member had a garbled batch. In the second, it was garbled as the journal was replayed |
| 1066038 | Compaction removed a key at an age of 2,945 ms, which is too soon. This has no test |
| 1001580 | Batches of a transaction that librdkafka had aborted were committed with its next. The simulated client first sent them after the abort was answered, so the fault is probably its own |
| 1025849 | A client was given a deleted record. A later change of timing has made this seed pass, so it has no test |
| 1009429 | An entry has a date that no clock gave. It is 11.1 s early, as another node's clock had been set |
| 1005418, 1029923, 1033826, 1042082, 1045001 | A decommission did not end. In the first, it said that two drained nodes take no seats |
