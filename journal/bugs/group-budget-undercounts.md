# Members took the heap long before their budget refused one

**Found by** a model tester (limits and guards).

**How it showed.** About 100 members with 20,000 topic names each, or 2,500 unused ids of 32,000 characters, killed
nodes of 256 MiB.

**Cause.** The budget counted logged bytes, and 500 for a timer. Kafka's objects take hundreds for a name, and a timer's
key holds both ids.

**Fix.** `ShardBudget` charges each name, topic, assigned partition and character of a key, and counts new names before
it takes them. A node's coordinators together get an eighth of its heap, which is counted at each request, as they can
grow far faster than shares spread. The charges are estimates from Kafka's data structures.

**Cost.** Groups on very many topics or partitions reach `GROUP_MAX_SIZE_REACHED` sooner.

**Test.** `CostlyRequestTest.subscribedNamesCountByWhatTheyTakeInMemory`, and the two after it.
