# Idempotent Sarama 1.45 failed sends in a move if `Version` was set

**Found by** the model tester of clients.

**How it showed.** Over a thousand sends failed with "message out of sequence added to a batch".

**Cause.** Old Sarama was known by giving no name. From `Version` 2.4 it gives one, and was refused like 1.50.

**What was tried.** The version that it gives is no sign: 1.45 gives its application's, and a build without modules says
`dev`. Nor is the version of Produce: 1.50 sends v7 by default too. Forwarding every idempotent Sarama would leave 1.50
at the old node for good.

**Fix.** 1.45 ignores the answer to ApiVersions, and 1.50 obeys it. So Sarama is offered Produce up to v6, which has the
layout of v7, and zstd is taken from it at v6. One that sends more, gives no name, or says that it is 1.46 to 1.49,
which we have not run, counts as old.

**Cost.** Sarama gets no error messages in Produce answers, which begin at v8.

**Test.** `LibrariesTest.refusesOnlyProducersThatRetryInOrder` and `offersSaramaALowerProduceAndStillTakesItsZstd`.
