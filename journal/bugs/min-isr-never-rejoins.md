# A healthy member never counted as in sync again

**Found by** the model tester of the core.

**How it showed.** With `min.insync.replicas=3`, a follower that was 20 to 50 ms slower than the others was paused once. Under
steady `acks=1` writes, some partitions then refused every `acks=all` write for the 30 s that were watched.

**Cause.** In sync meant having the commit index at that instant, which such a member never has.

**Fix.** A member is back once it has what had committed a second ago. [The first rewrite](min-isr-slow-member.md) had the
same fault: it raised the mark at every refused write, so it too would have outrun the member.

**Cost.** None.

**Test.** `ProducerStoriesTest.aMemberThatIsALittleSlowerIsBackInSyncWhileOtherWritesGoOn`.
