# Records deleted just before `move back` returned on Kafka

**Found by** a model tester of adoption.

**How it showed.** Under DeleteRecords every 50 ms, 5 of 24 partitions served deleted records after the way back.

**Cause.** A broker went into the ISR once it had Baton's end. It hears of a new start only in the answer to its fetch.

**Fix.** It must have named Baton's start too (`IsrRules`), and a fetch that lacks it is answered at once. The cut had the same hole, so it now asks the old leader for its start.

**Cost.** One more request while writes are closed, in each direction.

**Tests.** `ImporterTest.brokersGoIntoTheIsrOnlyWithEveryDeletion` and `aDeletionJustBeforeTheCutHolds`.
