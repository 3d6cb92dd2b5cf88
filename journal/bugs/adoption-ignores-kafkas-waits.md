# An adoption went on at full pace however long Kafka's writes waited

**Found by** `scripts/measure adopt`, which missed the 3 s with no fault, and a model that sampled each thread's CPU in it.

**How it showed.** The worst wait came two seconds into the first full wave: 3.5 s at a fifth of `depot` on ten cores, where Kafka alone took 50 ms.

**Cause.** All of a wave's copies started at one instant, and its first cuts fell into that burst. Kafka's request threads, which had used 3.7 cores, got 0.7.
Its writes still waited 1 s from the wave before, as its compilers had taken up to 3.6 cores since then. But the limit on waits saw only Baton's writes.

**Fix.** Copies start at a move's usual pace, which begins gently, and slows and stops as waits rise (`KafkaMover`). Each node also times the smallest request at
every broker, and reports 15 times its queueing as a wait of writes (`KafkaWaits`). So the usual gate closes, and `move status` says why.

**Cost.** While a move from Kafka runs or holds, each node sends each broker ten small requests a second. A Kafka whose requests always queue for 70 ms
is not adopted until `move limit --max-wait` allows it.

**Test.** `AdoptionStoriesTest.aWavesCopiesStartAFewAtATimeAndNotWhileWritesWait` and `KafkaWaitsTest`. [The real runs](../stalls-on-ten-cores.md) prove no gain:
the host had become faster, and the job waited 1.5 s with the fix and 1.6 s without.

**Failed try.** The estimate alone left 3.0 s, as the gate held back cuts but no copy. It was a fifth to a half of the clients' worst wait in each second.
A larger factor was not tried: the copies that are under way could then keep the gate closed against the cuts that would end them.

**Not done.** A copy that has begun does not yield.
