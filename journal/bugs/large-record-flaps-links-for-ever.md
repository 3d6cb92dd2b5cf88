# One large record on a slow link made healthy nodes call each other down

**Found by** the model tester of the open leads.

**How it showed.** On links of 100 Mbit/s, one record of 16 MB was never stored. Nodes were called down over 400 times, and that went on after every client had gone.

**Cause.** An entry travels in one envelope, heartbeats wait behind it, and only whole envelopes counted as signs of life. One that took over 0.6 s made its sender silent. The link was reset, and whichever node led next sent the entry again.

**Fix.** Bytes that arrive for an unfinished envelope keep its sender heard (`FrameDecoder`, `Peers.stillReceiving`). That needs no change of protocol. Sending entries in pieces would have let other messages overtake them.

**Cost.** Other partitions' writes on that link wait behind the record, [until its sender is judged slow](trickling-leader-stalls-partitions.md). A receiver of an earlier release keeps the bug.

**Test.** `PeersTest.aPeerWhoseLargeEnvelopeIsStillArrivingIsNotSilent`, which fails without the calls, and `PeerTransportTest.thePartsOfALargeEnvelopeShowThatItsSenderLives`.
