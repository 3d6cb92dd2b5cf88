# A write-off between two aborts hid a committed transaction

**Found by** a model's reading, and shown in the simulator.

**How it showed.** `recover` gave up a few old records. `read_committed` consumers then missed the earlier records of every transaction that was open there,
even one whose commit marker had survived, and compaction would have removed them.

**Cause.** The state has only [a span](../aborts-in-the-records.md) in which a chunk's aborts lie. A gap in it may have taken an abort's marker, so all that was open counted as aborted.
This was first called impossible to fix, which is true only of that state.

**Fix.** From level 10, each span has a sketch of its aborts' first offsets (`AbortSketch`). A search that meets a gap reads the whole span, and takes out the aborts that it sees.
The rest says exactly which transactions the lost markers had aborted.

**Rejected,** on paper. A count or a sum settles only one lost abort. A full list grows with every abort. A chain in the markers changes bytes that every client parses.

**Cost.** Up to 134 bytes of state for each chunk with aborts. A fetch beside a gap waits for the whole span to be read, once.

**What is left.** Such records stay hidden if the gap, or the chunk's trimmed front, touches over 30 aborts, or the span began below level 10, or no journal is left.
So can the part of a transaction between two gaps.

**Tests.** `BackupStoriesTest.norDoesOneThatTakesItsMarkerFromBetweenTwoAborts`, `norOneInTheMiddleOfATransactionWhileOneThatLostItsAbortStaysHidden`, and `SpanScanTest` for random logs.
