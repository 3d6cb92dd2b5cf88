# A full member that compaction has left out stays full

**Open, with no attempt and no test yet. Found by** a model tester of the fixes for storage.

**How it shows.** After every key had a tombstone, the member was still full, in 2 runs of 2, as on the release before. And once it had restarted, it kept 258 MB of a table that was trimmed from 300 MB to 20, in 3 runs of 3.

**Cause,** by reading. `isLeftBehind` declines even tiny offers. `Sweeper.removeTrimmed` needs a map that is only in memory.

**Its checks.** `SwapsAreSafe` excuses any minority that says that it keeps its inputs, and does not check that it does. By reading, a member that is no longer full frees them to make room for the outputs (`needsRoomToCopy`).
