# No check read a pack's directory

**Found by** the model tester whose part was storage. A bit was flipped in a pack's directory on each of three nodes,
with a clean `verify` after each. At the next start all three set the pack aside, and its records were lost.

**Cause.** Checks read through the runs that are known in memory. Only a start read a header or a directory.

**Fix.** `RecordStore.checkLayout` reads them, and ends only when a damaged pack has been rewritten from those runs.
`verify`, the scrubber and the check before a release all call it. It also writes `identity`, `erasures` and the
journal's manifest again if they have changed, as they had the same blind spot.

**A second thought.** A merge began again after each damaged run, so a pack that was cut short would have been rewritten
once for every run that it had lost. A merge now passes over damage, and reports all of it at its end.

**The journal had the same blind spot**, and a quiet node keeps its files for months. `verify` and the scrubber now read
it back too (`JournalChecks`). The node still has its state in memory, so on damage the writer goes on in a new file, and
checkpoints follow until no start would read an old one. A journal of over 8 MB is then left alone for a second for each
8 MB. `DamageStoriesTest.journalsThatAreDamagedInTurnWithAnInspectionAfterEachLoseNothing` shows it.

**Damage that no check had seen** still cost the whole pack, as did a copy that lacked its end. A start now looks for the directory from the file's end.
Failing that it follows the blocks, as each run is preceded by its partition, for 8 bytes. It stops at the first break, since a search past that could take a client's
bytes for a run. An earlier release's pack still needs its directory. `StoreTest.aStartFindsTheRecordsOfAPackThatHasLostItsDescription` shows it.

**Cost.** A read of every directory, at most four times a second while a move or `verify` runs. A release can take a
quarter of a second longer.

**Tests.** `StoreTest.aPackThatNoStartCouldOpenIsRewrittenByACheck`, `aSmallFileThatOnlyAStartReadsIsMendedByACheck`,
and `DamageStoriesTest.anInspectionRepairsThePacksThatNoStartCouldOpen`.
