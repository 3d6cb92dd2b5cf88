# Errors and long waits that planned steps still cause

**Found by** the client test. These are open.

| What | Why it stays |
|---|---|
| Java's `commitAsync` with `assign` fails once in each move or drain | [Only an error moves it](../shedding-clients.md#no-way-to-move-javas-assign-without-an-error). `KnownClientFailuresTest.noCommitOfAConsumerWithoutHeartbeatsFailsInAMove` is expected to fail |
| kafkajs, Sarama and kafka-go rejoin | Only a refused heartbeat moves them, and they end their session at any. [That can skip or double messages](paused-member-skips.md) |
| SIGTERM waits 25 s, while kafkajs and old Sarama may need 6 minutes | Nothing moves [them](W7-sarama-stop.md) sooner, and a supervisor kills a process that stops so slowly. `drain` waits, and names them |

No new attempt was made on the first two beyond reading the earlier ones, and the libraries' sources, again. kafkajs's first commit after such a rejoin
[is no longer refused](kafkajs-seek-dropped.md).
