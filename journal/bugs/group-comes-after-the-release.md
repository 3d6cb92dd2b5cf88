# A group that first committed on Kafka after the release was lost

**Found by** reading the code (adoption with a client's credentials), and repeated on Kafka 4.4.

**How it showed.** `retire` succeeded while the group had a member on Kafka, and Baton had none of its offsets.

**Cause.** The envoy stopped listing Kafka's groups once all were taken.

**Fix.** It goes on until `retire`, and takes each group that does not have Baton as its member. The status names one that has members there.
`retire` lists them afresh, and asks every shard whether one is half taken. It waits for those, unless it is given `--accept clients`.

**Left.** After `retire` Baton no longer connects to Kafka, and the command says to stop it.

**Tests.** `FrontedGroupsIT.aGroupThatComesToKafkaAfterTheReleaseHoldsTheRetirementBackUntilItIsTaken`, and `GroupOrdersTest.aGroupThatComesAfterTheReleaseIsFoundAndTaken`.
