# A refusal made Sarama 1.45 reorder messages

**Found by** the model tester of open leads.

**How it showed.** 5 to 33 inversions in several planned moves, at its defaults.

**Cause.** It was refused as if it retried in order. It retries the refused batch and its unsent buffer ahead of the
batches in flight.

**Fix.** It is forwarded, and refused only in a lull: it has lately sent few requests close together, and nothing has come behind the
batch in 5 ms. Its later batches for that partition are then refused too.

**What was tried.** Only forwarding it, as the finder suggested, puts the reordering off until the node stops, for slow
producers too: it keeps to a leader until a send fails, whatever its metadata says. A throttle makes no lull, as one
batch waits in it while the next gathers.

**Cost.** A producer that never pauses holds a drain or `retire` for 6 minutes.

**What remains.** Two more messages for the partition in the round trip of that refusal can change places, and so can
those in flight when a node stops.

**Test.** `LibrariesTest.refusesAnOldSaramaOnlyInALull`.
