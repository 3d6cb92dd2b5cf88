# Adopted partitions stopped when most of Kafka's brokers died with its controllers

**Found by** `AdoptionRemediesIT.heldPartitionsTakeWritesWithoutKafkasControllersAndGoOnOnceItIsAbandoned`. It was never released.

**How it showed.** Three of four brokers were killed, which were also the controllers. A held partition then took no write for 120 s, in 2 of 2 runs.

**Cause.** [Each acknowledgement waits for Kafka's word](recreated-topic-writes-go-to-deleted-one.md), from the controller or from most brokers.
Only a controller takes dead brokers off the list, so the survivor was never most of them.

**Wrong guess.** Both logs had a handoff for balance just after the kill, as if Baton had moved a leader that Kafka could no longer elect. But that node did not lead the partition.

**Fix.** If no node reaches the controller, and most brokers have not answered within 100 ms, all are asked (`TopicSearch`).
A topic is confirmed if all its replicas on Kafka answer, as for the write lease, and no broker denies it. While any node reaches the controller, a minority counts for nothing.

**Failed tries.** Both passed the test.

- Taking any one broker's word. A cut that left it with Baton would have lost writes which Kafka alone refuses.
- Asking the replicas, but only among the first five brokers, and with one verdict for all the topics of a check. Any other topic then stopped this one.
  And a node that was cut off with the replicas took their word over that of the controller, which other nodes reached.

**Cost.** Without the controller and most brokers, a held partition needs the replicas of its whole topic, where the last release needed only its own.
While some topics pass, `status` does not count the others as waiting. By reading, a check waits 2 s for brokers whose hosts are silent, so an acknowledgement takes up to 4 s.

**Test.** That one, and `TopicSearchTest.survivorsVouchForTheTopicsThatTheyHoldAndForNoOther` and `replicasDoNotStandInForAControllerThatAnotherNodeReaches`.
