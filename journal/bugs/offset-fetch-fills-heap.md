# One OffsetFetch filled its coordinator's heap

**Found by** a model tester (limits and guards).

**How it showed.** A request that named one partition 240,000 times, with 4,000 characters of metadata stored, killed
two coordinators.

**Cause.** All reads started at once, and nothing bounded the answer.

**Fix.** It has [a room](describe-groups-kills-coordinators.md) too. Partitions count as they are planned, and
metadata as it is read, with 32 to 512 reads under way. Reading stops once the room is exceeded. That also bounds a
group that is named many times, which dropping repeated partitions would not.

**Cost.** A wide fetch takes several round trips. One shard's answer above a 32nd of the heap gets `MESSAGE_TOO_LARGE`.

**Test.** `CostlyRequestTest.anOffsetFetchStopsReadingOnceItsAnswerIsTooLarge`.
