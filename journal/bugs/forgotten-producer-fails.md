# A forgotten kafkajs producer never wrote again

**Found by** the model tester of clients and connectors.

**How it showed.** After an idle hour on crowded nodes, every send of idempotent kafkajs got `UNKNOWN_PRODUCER_ID`. [The
Java half](forgotten-producer-scheduled-fails.md) has its own file.

**Cause.** A forgotten producer must start a new epoch, and kafkajs never does.

**Fix.** Once the batch is known not to be in the log, the node writes it under a later epoch for it: 1, 3, 7 and so on,
until one is neither forgotten nor stale. Every node tries the same ones, so a retry meets its first copy. The fold is
unchanged.

**Cost.** Each later batch of that producer is refused once for each such epoch, inside the realm, before it is stored.

**Test.** `LibrariesTest.startsANewEpochForAForgottenKafkajs`.
