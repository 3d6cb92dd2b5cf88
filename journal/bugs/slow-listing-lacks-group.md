# A slow listing lacked a group whose coordinator changed

**Found by** reading. It was shown by a test, and not on real processes.

**How it showed.** A client asked the next coordinator before a handoff, and the last one over 2 s after it. Neither listed the group, and there was no error.

**Cause.** Both nodes list a shard for 2 s after a change, but Java repeats a request to one broker for up to 60 s.

**Fix.** For Java's ListGroups they overlap for 60 s (`CoordinatorLocator.overlapMs`). By its source, Java keeps each group once.

**What remains.** A node cannot know what the others have told a client. For other libraries, and for transactions, a longer overlap could show repeats for that long, and a shorter one would lose entries.

**Cost.** For a minute after a change, Java's listings are larger.

**Test.** `ListingTest.norDoesASlowOneOfJava`.
