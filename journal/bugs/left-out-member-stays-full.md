# A full member that compaction had left out stayed full, or gave up its copy

**Found by** a model tester of the fixes for storage. The lost copy was found by reading.

**How it showed.** After every key had a tombstone, the member was still full. Once it had restarted, it kept 258 MB of a table that was trimmed from 300 MB to 20.
Given a little room, it freed all of its inputs before it had the outputs, which left live records on two disks.

**Cause.** `Sweeper` could only keep or free everything, and a low disk copies no history. What it knew of the inputs' offsets was only in memory.

**Fix.** `InputExchange` reads those offsets from the store. It frees the inputs that end before the first chunk that is lacking, then copies, flushes and checks that chunk, and so on.

**Cost.** It may use a sixteenth more of the reserve than an offer, and takes at least 2 s for a chunk. A member with no room for one chunk stays as it is, also if it was restored from before a pass.

**On real nodes,** a member had 35 MB free while a table of 90 MB was cleaned, restarted, and got 35 MB more. It then had 179 MB free, and every live record throughout. With 0.8.0 it stayed full. One run each.

**Tests.** `LeftOutMemberStoriesTest`. `SwapsAreSafe` now follows each live record on such a member (`KeptInputs`), and caught the old rule.
