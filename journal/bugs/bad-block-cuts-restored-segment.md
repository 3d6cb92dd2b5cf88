# One bad block in a backup cost more than its own records

**Found by** the model tester of restores, by reading, and then shown in tests.

| How it showed | Cause | Fix |
|---|---|---|
| A restored segment lost all records behind a bad block | A start cuts a segment at the first bad block past its durable mark. If the index was copied after the segment had grown, there is no such mark | A restore moves the mark to the last whole block (`Segment.keepAllWholeBlocks`) |
| In both stores, a bad block's records were lost although the restored journal had them | The replay skips what the store lists, and damage shows only when it is read | A restore first reads the files from the first replayed offset on (`BufferedStore.checkWhatIsReplayed`) |
| In both stores, a bad header took all blocks up to the index's next entry | Only a header says where the next block is | The bytes are searched for a chain of blocks that leads to that entry (`RunSearch.behind`) |

**Cost.** A restore opens each segment twice, and reads about as much of the store as the journal holds.

**Rejected,** on paper. Keeping blocks behind a bad one at every start: after a loss of power, the hole would hide the journal's copy.

**What is left.** Blocks between two bad headers with no index entry between them are lost. A file that a later one hides is not used to mend that one.
A producer can end a batch with bytes that pass for a block. If just that block's header goes bad, only the chunk's digest shows the forgery.

**Wrong guess.** The first test allowed a loss of two batches, and so failed for the wrong reason: a merged pack's block has three. It then
found the third row, which had been taken for a loss of at most one block's worth.

**Tests.** `LiveBackupTest.aBadBlockDoesNotHideTheJournalsCopyOfItsRecords` and `norDoesItTakeTheBlocksBehindIt`.
