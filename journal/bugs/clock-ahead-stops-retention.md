# A clock that was ahead stopped retention

**Found by** the model tester of storage.

**How it showed.** One batch was written while its leader's clock was a year ahead. Its partition then kept every record.

**Cause.** The chunk's date is replicated state, and retention stops at the first chunk that has not expired.

**Fix.** A leader [dates a batch at most two minutes past most clocks](wrong-clock-expires.md). That cannot help with
one member down, or with chunks that are stored already. So a leader that finds the oldest chunk dated in the future
notes the end offset and its monotonic time, closes the open chunk, and expires what it saw one retention later. That
needs no wall clock at all.

"No younger than a later chunk" was suggested, and not built: one slow clock would expire all earlier chunks.

**Cost.** Each new leader starts that count again, so such a chunk stays until one leader has lasted for a whole
retention, or its date has passed.

**Test.** `ClockStoriesTest.aBatchThatIsDatedAYearAheadStillExpires`.
