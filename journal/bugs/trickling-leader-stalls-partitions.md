# A large record on one node's slow link stalled all the partitions that it led

**Found by** the model tester who tried to break the ways round a broken link. It came with the fix of [another bug](large-record-flaps-links-for-ever.md), and was never released.

**How it showed.** One node of three could send only 6 Mbit/s, and was given one record of 8 MB. Another topic's writes waited 21 s, while `status` called all well. The last release called the node down, and they waited 0.8 s.

**Cause.** One unbroken silence is never judged slow, because a link that stays silent goes down. Since parts of an envelope keep a link up, such a node was neither down nor slow until the envelope ended.

**Fix** (`Probes.isTrickling`). Once a probe is 1.5 s overdue, parts count as hearing from the peer, so its lateness adds up to a verdict.

**Cost.** The wait is now 2.2 s, and a producer without idempotence then waits up to 2 s more for the old leader's confirmation. A record that takes over about 2 s to reach both followers has its leader judged slow, even if all links are alike. Heirs are not judged by their networks, so the record is then stored: 16 MB on links of 30 Mbit/s took 7.5 s.

**Test.** `SlowNodeStoriesTest.aNodeWhoseLargeEnvelopesTrickleOutLosesItsLeadsBeforeTheyEnd`, which failed before.
