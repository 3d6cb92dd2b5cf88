# Before `retire`, a deletion that its client had given up destroyed the recreated topic

**Found by** a model tester of adoption.

**How it showed.** As [without Kafka](late-topic-deletion.md): a paused node woke, and relayed an old DeleteTopics.

**Cause.** The relay stood before the handlers that ask whether a sender still waits.

**Fix.** A relayed change takes the same steps, and its sender is asked last as the request is written to Kafka's socket (`KafkaRelay`). It goes only to a broker that has just answered, so none waits at a paused one.

**Cost.** A read of the catalog and two round trips for each change.

**What remains.** A broker that stalls just after its answer makes the change late. The tester showed the same of a paused broker on Kafka alone.

**Test.** `RelayedChangesTest.theRelayCanTellThatItsClientHasHungUp`, `KafkaRelayTest` and `LookUpsTest.aChangeIsGivenOnlyToABrokerThatHasJustAnswered`.
