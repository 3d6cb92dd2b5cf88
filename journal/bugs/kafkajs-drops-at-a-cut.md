# kafkajs dropped messages at an adoption's cut

**Found by** `scripts/clients adoption`.

**Causes.** When kafkajs retries a send, it chooses partitions again, and skips the brokers that have answered. While a topic was on both sides, a refused message often belonged to one of those.
And Kafka refuses a batch that it has stored, if the election comes before the acknowledgement. An idempotent kafkajs then sent other keyless messages under the same sequences. Imported batches had no fingerprint, so those passed for a retry.

**Fix.** A topic's partitions begin, are elected and are handed back in one request each (`TopicCut`, `ReturnPace`). Batches that are fetched in a cut get fingerprints, from feature level 11 on.

Twelve producers of kafkajs 2.2 sent four messages in each call to four topics, which were adopted from Kafka 4.4 and given back. Each row is one run, on eight cores that other tests shared.

| Build | Partitions of a topic | Moves | Acknowledged | Lost: with keys | the same, idempotent | keyless | the same, idempotent | Failed sends | Worst wait, s |
|---|---|---|---|---|---|---|---|---|---|
| Before | 12 | 20 | 138,484 | 9 | 10 | 19 | 54 | 3 | 2.6 |
| Together | 12 | 20 | 136,544 | 0 | 0 | 0 | 41 | 5 | 1.6 |
| **And fingerprints** | 12 | 20 | 153,868 | 0 | 0 | 0 | 0 | 14 | 1.2 |
| The same | 150 | 8 | 92,012 | 0 | 0 | 0 | 0 | 7 | 1.7 |
| Before | 600 | 4 | 130,684 | 112 | 109 | 138 | 178 | 5 | 5.7 |
| **Both** | 600 | 4 | 95,952 | 0 | 0 | 0 | 0 | 5 | 2.8 |

**Wrong guesses.** That cutting together would be enough. And that hundreds of partitions at once would stall writes, as [an earlier trial](../adopting-kafka.md#the-pace-of-cuts) had. A producer now meets one stall, and not one for each partition.

**Cost.** One stuck partition holds back its topic. A large topic exceeds the move's rate for a moment. While Baton moved leaders within a topic of 600, its other partitions waited 10 s as followers, and began again.
A keyless, idempotent send that used to be dropped now fails. Repeats remain: 80 to 211 in these runs, against 250 and 429 before.

**What remains,** by reading. A topic is still split by `--share`, of which the plan warns; beyond 1,000 partitions; when a fault or a pause cancels a part of its cut; and when one partition's replicas on Kafka are 1.5 s late on the way back.
A `sendBatch` to several topics, or a keyless send that is refused twice on one side, can also be dropped. Kafka's own restarts do the same.

**Tests.** The three `aTopic` tests of `ComparisonTest`, `ReturnPaceTest.aTopicGoesBackWholeAndTheNextPaysForIt`, and `UpstreamFoldTest.otherRecordsUnderTheSequencesOfABatchOfTheCutAreNoRetry`. `scripts/clients adoption` no longer excuses a drop.
