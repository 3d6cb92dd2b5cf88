# A producer with an id from Baton died at a later cut

**Found by** a model tester of adoption.

**How it showed.** Kafka had forgotten the producers, by idleness or a recreated topic. After the cut, those that had asked a node for their ids got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** An adopted topic lets only ids of Kafka's range go on at any sequence. Nodes issued their own as soon as Kafka listed them.

**Fix.** Until `retire`, nodes issue ids from the upper half of Kafka's range (`ProducerIds`).

**Not built.** Relaying InitProducerId makes new producers depend on Kafka. Covering all ids weakens the check of first sequences for good.

**Cost.** None. Ids that the release of level 9 has issued stay uncovered, hence the upgrade step.

**Tests.** `AdoptionStoriesTest.onlyAProducerFromBeforeKafkasEndMayResumeAtAnySequence`.
