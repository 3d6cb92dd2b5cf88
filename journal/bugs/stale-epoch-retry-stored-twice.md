# A late retry of an ended epoch was stored again

**Found by** the model tester of clients.

**How it showed.** A client without a software name stored A and B, started epoch 1, and stored C. A late copy of B was stored once more, and
its next batch was refused.

**Cause.** [The epochs that a node lends to kafkajs](forgotten-producer-fails.md) went to any stale batch of epoch 0 from such a client. Sarama
1.45 with a client id of its own looks the same, and raises its epoch by itself.

**Fix.** A stale batch gets a later epoch only if the leader says that the partition had forgotten its producer in epoch 0. And Sarama, which alone
asks for its id with no transaction timeout, starts at epoch 1, so it is never lent one.

**Rejected.** Lending epochs that no client reaches. Ranges of forgotten producers are joined, and would make others climb that far one by one.

**Cost.** A forgotten Sarama 1.45 fails one send, as before the lending. A leader of an earlier release does not say who was forgotten, so
kafkajs goes on failing there, as it does in that release.

**Test.** `ProduceTest.lendsNoEpochToALateBatchOfOneThatItsProducerHasEnded` and `OldSaramaTest.itDoesNotGetTheEpochByWhichKafkajsIsLentOthers`.
