# A true seek back was refused just after a change of coordinator

**Changed since.** A lower commit is now [held, and stored unless a higher one follows](../seeks-and-repeats.md). What follows is how it stood before.

**Found by** reading the list of promises against the manual.

**How it showed.** For 10 s a member's lower commit got `INVALID_COMMIT_OFFSET_SIZE`, whatever its library. kafkajs commits on each `seek`.

**Cause.** Java, librdkafka, kafka-python and [kafkajs](kafkajs-retry-rewinds-commit.md) can send an old commit after a newer one, and [the guard against that](../late-commits.md) applied to all.

**Fix, in part.** Sarama and kafka-go repeat no old commit, so their connections are exempt. The fence still refuses what they
left on an abandoned connection.

**What remains.** For the other four, a repeat and a seek back are the same bytes at the same time. Taking both rewinds offsets that were
acknowledged, and refusing both costs 10 s, so both are refused. So are those of a library that cannot be recognised.

**Cost.** An optional field between nodes.

**Test.** `LateRequestTest.oneWhoseLibraryKeepsItsCommitsInOrderSeeksBackAtOnce`. `aMemberSeeksBackJustAfterAChangeOfCoordinator` is expected to fail.
