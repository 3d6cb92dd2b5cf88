# A planned move doubled the messages of a paused kafka-python producer

**Found by** a model tester, in a run of `scripts/clients table` on four saturated cores.

**How it showed.** kafka-python 2.3 without idempotence had 120 messages stored twice in a move with no fault. With six producers that were stopped for
1.6 s at a time, it was 23 of 5,850, and none without the move.

**Cause.** The old leader throttled the producer, and took 1 s of silence to mean that it had read its answers. A paused one found the answers and the
close in one `BrokerConnection._recv`, which drops what it has read if it meets the end. It then sent those stored batches again.

**Fix.** Only the client knows when it has nothing in flight, so it now does the closing. In place of the close, the node sends one zero byte, with which
its next answer would begin anyway. In `KafkaClient._poll`, a byte on a connection with no request in flight makes kafka-python close it and refresh its
metadata. With a request in flight, it takes its answers and keeps the byte as the start of the next. No batch can cross such a close either, so an idle
producer's burst keeps its order too.

| Option | Verdict, by the client's source |
|---|---|
| A longer silence | Any pause can be longer |
| Close after its next request | It writes before it reads, so a request does not show that it has read |
| Refuse a batch in its throttle | One that is sent behind it is stored first, or queued again ahead of it |
| Forward it until its own refresh | Each drain would wait 5 minutes |

**Cost.** It logs "Protocol out of sync". One that reads the byte together with its throttle has no timer for the throttle's end, so unless its
application starts another batch, it sleeps until a close wakes it, 30 s later. A busy library that is taken for kafka-python and ignores the byte is throttled
for 90 s, and then forwarded, so a drain waits 90 s for it.

**A second fix.** That close could not tell a sleeper from a producer that had been paused for all of the 30 s, which still doubled. A second zero byte now wakes the
sleeper, and fits any answer under 64 KiB. A larger one closes the connection. Otherwise the close comes after 125 s of silence, when the batches that were in flight have
passed the default delivery timeout, and are not sent again. Only forwarding it was rejected again: it would change leader at its own refresh, with batches in flight.

Eight producers of 2.3 were stopped just before they read their throttle, half of them for 40 s. In one run each, 9 messages were doubled before, and none after.

**What remains.** One that wakes after the second byte can sleep until its application starts a batch, or until that close. With a longer `delivery_timeout_ms`, a
pause of 125 s still doubles. So does one that outlasts the 90 s for which a leaving node waits.

**Java** reads one answer at a time, and so meets the close last. Six producers of 2.8 and 4.4 without idempotence doubled nothing, with pauses of 0.6 and 3 s or with
one of 20 s. The long pause put 107 of 18,960 messages out of order, as at any close of a producer that has been silent for 10 s.

**After the fix,** the six paused producers stored 0 of 7,540 twice. With one pause of 20 s, 0 of 14,247 were doubled or out of order. Each figure is of one run.

**Tests.** In `DistantProducersTest`, `kafkaPythonIsPromptedAndNotClosedWhileItMayHaveAnswersUnread` and `aVacantNodePromptsAnIdleKafkaPython`.
The second fix has `kafkaPythonIsWokenByASecondByteIfItSleepsThroughItsPrompt`.
