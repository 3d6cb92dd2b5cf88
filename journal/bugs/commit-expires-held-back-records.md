# Retention removed what a transaction had held back at the instant of its commit

**Found by** a model tester (stock clients, where features meet).

**How it showed.** With `retention.bytes` of 2 MB, 10 MB were written behind an open transaction. A consumer that waited at the stable offset got one
fetch after the commit, and then `OFFSET_OUT_OF_RANGE`.

**Cause.** Retention waited for the transaction, but not for those who could not read until then.

**Fix.** `HeldReaders` keeps such records for as long again as they were seen to be held: 5 s to 5 minutes, and no longer than `retention.ms`. A disk
that needs the room ends that, and so [did a change of leader](drain-expires-held-back-records.md).

**Cost.** A partition with busy transactions keeps about 5 s more than its `retention.bytes`.

**Test.** `OpenTransactionStoriesTest.whatATransactionHeldBackCanBeReadBeforeItExpires`.
