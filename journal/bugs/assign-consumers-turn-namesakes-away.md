# After a move, `assign` consumers kept new librdkafka producers waiting for 14 s

**Found by** a model tester, who had [the fix for admin clients' resets](librdkafka-admin-resets-refused.md) to break. No release had it.

**How it showed.** Consumers committed every 5 s under librdkafka's default client id. After a planned move, a producer that started on their host
with the old addresses took 14 s for its first write. With another client id, or before that fix, it took about 1 s.

**Cause.** The consumers now counted as lag monitors. So each old node turned their name away until their next commit was due, and the producer
backed off.

**Fix.** A connection that has committed, and is not known to be an admin client's, is turned away for only 300 ms at first. A consumer dials again at
once, fails, and looks its coordinator up. An admin client comes back with its next call, and is treated as before from then on. The slowest write
then took 2 s.

**What failed.** Answering the next ApiVersions late, with no refusal. Consumers on librdkafka 1.9 waited for it, and stayed.

**Cost.** An admin client that only resets and reads offsets holds a leaving node for one more round: 6 s and the wait for its next call. A consumer
that misses the 300 ms takes that round too, and its namesakes then wait as they do for an admin client.

**A second fix.** Namesakes of a real admin client still waited. One failed dial sends an admin client on, while a new producer has nowhere else to go, and keeps dialling.
So the fourth dial in a row, over at least half a second, is let in (`aNamesakeThatKeepsDiallingIsLetInWithinASecond`). Three admin clients of 2.14 polled every 0.2, 1 and 8 s through a move
and `retire`, while producers started under their name. In one run each, the slowest first write fell from 12.3 to 1.2 s, and no call failed. `retire` took 27 s against 15, as
an admin client that slips in takes another round.

**Tests.** `KeptAdminClientsTest.whatMayBeAConsumerKeepsItsNamesakesOutForOnlyAMoment`. `librdkafkasResetsSucceedAndItIsThenTurnedAway` has gained the
first round.
