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

## Details that the manual leaves out

These are as of 0.11.0.

### By library

Clients put their own commits out of order when they look for a coordinator or retry, which looks just like a seek back. So for
10 s after a group member's new connection or failed commit, Baton checks an offset below the one that it has stored in the same generation, or under
KIP-848 in any epoch. A commit of an old epoch never replaces its member's commit of a later one.

| Library | Such a commit |
|---|---|
| Sarama and kafka-go, if they name themselves or keep their default client id | Is stored at once, as they keep their commits in order |
| kafkajs | Waits for 1 s, and is then stored. If the member commits a higher offset meanwhile, it is refused, and so are its lower ones for 10 s |
| librdkafka, kafka-python and others | The same, but in the first 3 s it gets `INVALID_COMMIT_OFFSET_SIZE`. The seek itself holds, so commit again |
| Java | Gets `COORDINATOR_LOAD_IN_PROGRESS`, so `commitSync` waits and then succeeds |

A reset by Java's admin client or Kafka's tools always applies. Other libraries' `assign` consumers and admin clients can be refused for those 10 s.

A KIP-848 member that has been told of its eviction gets `UNKNOWN_MEMBER_ID` for a commit that lowers an offset, even after it has joined
again. That lasts until it has read its group's offsets, or for 60 s.
