# Seeks and repeats

**Problem.** Libraries [repeat old commits after newer ones](late-commits.md), so a member's lower commit was refused for 10 s after any change of coordinator. kafkajs commits each `seek`, and forgets
the seek if that fails. Eight groups that retried every tenth record by a seek [skipped 16 to 20 records](bugs/kafkajs-seek-dropped.md) in a move, with no error.

| Option | Verdict |
|---|---|
| No guard for kafkajs, as in Kafka | [Offsets fell](bugs/kafkajs-retry-rewinds-commit.md) after a pause of 3 s |
| The old node tells the coordinator once TCP has confirmed all its answers | Not built. After a crash nobody can say so, and kafkajs would still lose its seek. For librdkafka, confirmed is not read, and its commits also queue where no broker sees them |
| Refuse, and store the offset if the member then rejoins | A refused commit would take effect later |
| A new term guards only a connection that has had trouble | **Chosen.** Trouble is its first commit, a failed one, a join or being sent on. It spares members that stay, in every library |
| Hold a refused commit for 1 s, and store it unless a higher one follows | **Chosen.** A repeat can pass a newer commit only if the client does not wait for its answers, and a seek does wait. It needs nothing from the old node |

Those eight groups skipped nothing with both. They were not run apart, but kafkajs rejoins by a new connection, so it needs the second.

**What remains.** A repeat that no higher commit follows for 1 s is stored, as Kafka stores every one. That takes a failed commit and a client that does not wait for its answers, and costs records twice at worst.
librdkafka repeats commits in planned moves too, so for all but kafkajs a lower commit is still refused in the first 3 s. Their seeks do not depend on it. Java's code does not say whether
the commit was stored, so its node cannot send it again, and `commitSync` waits for up to 10 s. A kafkajs that has been caught repeating still stops at a seek in the next 10 s.

**Tests.** `SeekBackTest`. `LateRequestTest.aMemberSeeksBackJustAfterAChangeOfCoordinator`, for librdkafka's first 3 s, is expected to fail.

## Resets, and consumers outside a group

A reset by Java's admin client or Kafka's tools always applies. Other libraries' `assign` consumers and admin clients are refused for those 10 s. But unless their last commit was
forwarded, the first one without a leader epoch on a new connection, or after a failure, applies. That is not so for a consumer
on librdkafka 1 that has reconnected within 3 minutes of a change of coordinator.
