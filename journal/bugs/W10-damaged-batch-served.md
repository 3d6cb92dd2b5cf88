# A batch that went wrong on its way to a disk was served

**Found by** the project, as a known limit, and shown by the model tester of the promise record.

**How it showed.** A bit was flipped in batches on their way to one follower. Once that led, librdkafka at its defaults
gave the wrong values with no error.

**Cause.** Reads for consumers skipped the checksum, on the belief that consumers check. librdkafka does not by default.

**Fix.** `Reader.fetch` checks every batch, from the store or from a peer. At a bad one it reads from another node, and
has the chunk verified at once, which copies it again. `Watchers` shows no bad batch to the client loops. Followers now
also refuse a damaged entry before they acknowledge it. If no node has a good copy, the consumer waits at that offset.

**Cost.** One CRC-32C over each batch that is read or shown.

**Test.** `DiskStoriesTest.aRecordThatWasStoredWrongIsReadFromAnotherNodeAndRepairedAtOnce`. The simulator's
`OneDenseOrder` no longer excuses a damaged batch that a consumer is given.
