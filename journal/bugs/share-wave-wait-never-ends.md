# `move wait` never ended for a share of Kafka

**Found by** a model tester of adoption. No release had it.

**How it showed.** After `move start --from kafka --share 50%` with no `--hold`, it waited for good.

**Cause.** A topic is released only whole, and the command took held partitions for unfinished.

**Fix.** They count as done in such a wave.

**Test.** `MovePhaseTest`.
