# An adopted topic expired by a default that Kafka no longer had

**Found by** a model tester of adoption.

**How it showed.** The brokers' files had a retention of 5 s, and a topic had its own of -1. The cluster's default was set to -1, and 0.3 s later the topic's own was deleted.
All 100 records expired, on Kafka too.

**Cause.** Defaults were polled every 5 s, while topics' configs came from the metadata log at once. So the second change was copied first.

**Fix.** The poll gives only what the brokers' files say, from DescribeConfigs' synonyms. Dynamic defaults come from the same image as the topics (`ServerConfigs.withDefaultsOf`).
A poll is void once a broker has started since, as its file may have changed (`PolledConfigs`). Nothing expires while the brokers differ in a default that deletes.

**Cost.** A topic that is created just as a broker starts waits for one more poll.

**Test.** `CatalogDifferencesTest.aDefaultThatChangedBeforeATopicDidIsCopiedFirstWithoutAnotherSurvey`, and `CatalogLagTest`.
