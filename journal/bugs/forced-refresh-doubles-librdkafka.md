# A forced refresh made idempotent librdkafka store records twice

**Found by** the model tester of clients.

**How it showed.** 20 producers, each past its first epoch, stored 30 records twice while one node was silent.

**Cause.** The live nodes refuse batches for 30 ms, to make clients refresh, and did not note those refusals. The gap behind them was then taken
for one that nothing can fill, and got code 45. librdkafka started a new epoch, and sent again what the silent node had stored.

**Fix.** Those refusals are noted. After a retriable refusal that names no known partition, as with a catalog that cannot be confirmed, no gap on
that connection is called real at once.

**Cost.** On such a connection a real gap is reported only after 10 s.

**Test.** `SilentNodeTest.librdkafkaIsNotToldOfAGapThatTheRefusalHasMade`.
