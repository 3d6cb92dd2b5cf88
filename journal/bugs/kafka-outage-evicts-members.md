# An outage of the adopted Kafka evicted groups that had already moved

**Found by** `GroupAdoptionIT`, once a model had made it stricter by a look at the time between Kafka's loss and `abandon`.

**How it showed.** Ten seconds after Kafka was killed, a member of each of 20 groups was unknown to its coordinator. Their sessions had 10 s.

**Cause.** Until `retire`, a commit or its read [waits for Kafka](recreated-topic-writes-go-to-deleted-one.md), which could take 10 s. The member's heartbeats waited behind it on the connection.

**Fix.** It waits for 3 s, and later ones are refused at once until Kafka answers (`KafkaTopicChecks.guardOffset`).

**Cost.** Asynchronous commits fail in an outage of 3 to 10 s, which they used to wait out.

**Tests.** `AdoptionStoriesTest.noOffsetWaitsForKafkaAsLongAsASession`, and `GroupAdoptionIT.groupsRebalanceThroughTheReleaseAndOutliveAKafkaThatIsLostBeforeItIsRetired`.
