# Offsets that were copied with their leader epochs were refused, or stopped a Java group

**Found by** a model tester (the changes to groups).

**How it showed.** Java's admin client set an offset with leader epoch 7 on a partition at epoch 0. Once any topic had
been deleted, that failed with `INVALID_COMMIT_OFFSET_SIZE` on every later topic. Before that it was stored, and the
group then read nothing, as Java dropped all Metadata as out of date.

**Cause.** [The rule for recreated topics](recreated-topic-stalls-group.md) took any deletion for a namesake's, and
hid such an epoch from readers only where it also refused it.

**Fix.** No reader gets an epoch that the partition has not reached. A non-member's commit is refused only if the catalog
knows of a deleted namesake, which it does by that topic's idempotent producers.

**Cost.** Where the deleted topic had none, a running `assign` consumer's old position is stored in the new one until its
next commit, as on Kafka. Where it had, copied offsets are still refused unless their epochs are left out.

**Test.** `RecreatedTopicStoriesTest.anOffsetThatIsCopiedFromElsewhereIsStoredAndReadWithoutItsEpoch`. The older story
there now has an idempotent producer, and commits both as a member and as a non-member.
