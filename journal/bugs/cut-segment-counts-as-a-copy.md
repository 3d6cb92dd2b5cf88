# A full segment that was cut short counted as a copy for up to a week

**Found by** a model's reading of [the list of full segments](../tail-files.md#a-start-that-opens-no-full-segment), and shown in a test of the store.

**How it showed.** A segment lost its end while its node was down. After the start the store still claimed those records, so no peer's copy replaced them
until a read or the scrub came upon them.

**Cause.** A start takes a listed segment's end from the list, and nothing compared that with the file.

**Fix.** The first check of the layout does so (`Segments.measureListedSegments`). It comes 10 s after the start, or sooner for a release or `baton verify`. A segment that is too short is read,
and only what it lacks is dropped and copied again.

**Rejected.** Measuring at the start, which would undo much of what the list saves.

**Cost.** Each listed segment is opened once after a start, on one of the four readers. A release or `verify` waits for that. It was not timed on a large store.

**Test.** `StoreTest.theFirstCheckOfTheLayoutFindsOneThatWasCutShortAndKeepsItsRest`.
