# A producer whose batches compress well escaped its quota by closing

**Found by** a model tester who reviewed [the first fix](closed-producer-escapes-quota.md).

**How it showed.** With `acks=0` and gzip batches that expand 200 times, 600 kB were stored in 13 s under a quota of 1 kB/s.

**Cause.** Only the wait for the quota outlasted the close. In the rest after an expanding batch, or any other pause, the socket was read to its end and closed.

**Fix.** While a producer's quota is in debt, every pause outlasts the close. The wait for the client to read its answers does not, as it would never end.

**Cost.** Such a connection stays until its started requests are answered.

**Test.** `ThrottlingTest.aClosedProducerIsHeldToItsQuotaThroughTheRestAfterAnExpandingBatch`.
