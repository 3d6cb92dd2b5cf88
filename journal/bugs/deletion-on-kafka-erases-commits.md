# Deleting a held topic on Kafka erased its commits on Baton

**Found by** a model tester, with no fault.

**How it showed.** Baton kept the records, but a group that had not moved yet lost its offset. With the topic created again, it got the new topic's.

**Cause.** Kafka drops a deleted topic's offsets and names topics only by name there. Baton replaced its copy with whatever Kafka had.

**Fix.** The copy stays once Kafka is known to have deleted the topic. Until then it changes only after the partition's leader has reached that very topic in Kafka.

That left the offsets that Baton had never read, which for most groups was all: on Kafka 4.4, a dormant group had none after `retire`.
So the envoy now has every group on Kafka copied before any cut, and again 5 s after each round. A group whose offsets are unchanged costs one `OffsetFetch`.

**What the first design got wrong.** A round that followed Kafka would erase the offsets at the very deletion, before the node had heard of it. So it erases nothing.
But then a group that the operator deletes on Kafka would come back after `retire`, as Kafka no longer lists it. So the release has each shard copy its untaken groups once more, in full.

**Measured** once, on Kafka 4.4 and four busy cores: 1,000 dormant groups, and 20 that committed 500 partitions every second or so. The move took 16 s.
After the deletion Baton had all 11,000 offsets, and the busy groups' were 3.5 to 3.7 s old.

**Left.** A group that was committing on Kafka is back where the last round saw it, and one that began since has no offset. The status says so.
`OffsetFetch` cannot do better: Kafka acknowledges a commit without Baton, and drops it with the topic, so both can fall between any two reads. No ACL keeps a super user from deleting.
Following `__consumer_offsets` would see the commit. That was not built: it is a second importer, and would not work on a service that hides the topic.

**Tests.** `SourceGateTest.commitsOutliveATopicThatKafkaDeletesAndCreatesAgain`, `aBackupOutlivesItsTopicOnKafkaAndTakesNoGroup`, and `FrontedGroupsIT.unreadCommitsOutliveTheirTopicOnKafkaButNotTheirGroup`.
