# A forgotten producer's retry was stored twice

**Found by** the model tester of the core.

**How it showed.** After an idle hour on crowded nodes, a retry got code 59 and was stored again in a new epoch. That took
a first copy that had expired or been trimmed, or a producer's clock an hour ahead and 17 MiB of other records.

**Cause.** "No retained batch matches" was taken for "never stored". And a batch that looked new by its own timestamps
was let through whenever the search gave up or never ran.

**Fix.** A miss is proof only if nothing was ever removed, or nothing since half an hour before the batch's time, which the
leader now says (`retained_since_ms`). Otherwise the answer is -1. A batch that looks new is searched for through
256 MiB, and on a node that cannot search it gets a retriable error.

That still trusted two clocks: a retry looked new if its producer's was over half an hour ahead, or its node's as far behind. So a partition now
notes the producers that store timestamps over 25 minutes ahead, and the latest such timestamp (`StampedAhead`). The leader says after which
timestamp a batch is new (`new_after_ms`): half an hour ago by most members' clocks, or that latest one if the producer is among those.

kafkajs gives a retry new timestamps, and Sarama can. So for any library but Java and librdkafka, the search also goes back through 16 MiB from the batch's time.
Each such producer that wakes costs those reads, once for each partition that has forgotten it.

**What is left.** Such a retry after its process has stood still for an hour, if its first copy has been removed or lies further back.
It is byte for byte the new batch that every woken producer sends, and refusing those would fail an ordinary send after each idle hour. Kafka
takes any batch of a producer that it has forgotten, by default after a day. And no earlier release notes whose clock is ahead.

Three ways to close that were weighed, and none was built. A hash of each forgotten producer's last batch takes 8 bytes where a row takes 80, so it moves the bound and does
not end it, and Kafka's day would triple a crowded table. A search of the whole log misses what has expired, and makes each woken kafkajs wait or retry, which harms it.
Rows on disk need a lane in the store that moves, is verified and is recovered with its partition.

**Cost.** A forgotten producer's new batch with old timestamps fails if the partition has since removed records of that age. So does that of a
producer whose clock is ahead, while it is behind the latest timestamp of any other such producer.

**Tests.** `ProduceTest.findsAForgottenProducersRetryThoughItHasNewTimestamps`, `startsNoNewEpochForAForgottenProducersBatchThatMayHaveBeenRemoved`, `searchesFarForAForgottenProducersBatchThatOnlySeemsNew`
and `norForOneThatSeemsNewAsItsProducersClockIsAhead`, and `ProducerStoriesTest.aForgottenProducersRetryDoesNotSeemNewThoughItsClockIsAhead`.
What is left has `ProduceTest.norForOneThatItsProducerHasStampedAnew`, expected to fail.

**Built, run and taken back.** Libraries that may stamp anew got "perhaps stored" unless the search proved the batch absent for all time. The open test then passed,
but three others in `ProduceTest` failed, among them a forgotten producer's new message.
