# With `min.insync.replicas=3`, one slow member held up every write

**Found by** the model tester who followed the open leads.

**How it showed.** With one follower's link cut to 10 Mbit/s, `acks=1` writes and commits waited for up to 23 s.

**Cause.** The commit index waited for all three members, for every kind of entry. A member counted as in sync if it had
the commit index, so the slow one could never fall out.

**Fix.** Entries commit at a majority, and only the answers to `acks=all` wait for more (`Copies`). A member that is
waited for over 5 s is out of sync until it has caught up. Two things followed from that:

- A lagging member may now be sent a snapshot, which raises its index without giving it the records. That is no copy.
- A seal ends the term, and with it the count, which would fail writes in a planned move. So the seal's commit waits up to
  a second for the answers before it.

**Cost.** Consumers can read a batch before its producer has the answer, which Kafka's cannot.

**Test.** `ProducerStoriesTest.minInSyncOfThreeLetsNoOtherWriteWaitForALaggingMember`.
