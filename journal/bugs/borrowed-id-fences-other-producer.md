# A plain batch with another producer's id shut that producer out

**Found by** a model that read the code. It is another form of [the refused batch that fenced a transaction](refused-batch-fences-other-transaction.md).

**How it showed.** On three real nodes, one user sent a batch with another's producer id and epoch 30,000, before or after the owner's first. The owner's batches then got `INVALID_PRODUCER_EPOCH`.
Ten batches in the owner's own epoch took its sequences instead.

**Cause.** An idempotent batch outside a transaction goes past no coordinator, and its partition takes any higher epoch for its producer id.

**Fix.** From level 10, a plain batch cannot raise the epoch of a producer that has written there in a transaction. If it came first, its epoch gives way to that of the transaction, which a coordinator has enrolled.

From level 11, a logged-in client's batch carries a hash of its user, and a producer's row keeps the first that it sees (`ProducerOwners`). The fold turns any other user's batch or refusal away. The port then sends it again
under a stand-in id, made from the id and the user (`OwnedIds`). So it does not matter who came first: each user has its own sequences. A transaction's batches belong to the coordinator, so a transactional id can pass between users.
A client with no login claims nothing and may use any id, so logins can be turned on node by node. A row from before that, or from Kafka, goes to the next user that writes.

**That broke a producer that changes its user**, as when two logins are rotated or the principal rules change. A running librdkafka whose credentials were swapped died of a fatal error.
Nothing tells its next batch from an impostor's, so both now go on (`RowOwners`). A batch that exactly continues another user's row takes the row over. So does the first of a later epoch: without that, a model tester's
librdkafka that had started one under its new name had a retry stored twice, and died when it changed back. The former owner's stand-in gets a copy, in which
batches with that sequence and fingerprint are barred. A late copy from the producer's former self stops at that bar, and a true owner's other records pass it. A stand-in that has stored batches of its own takes no row over.

**Until then a stand-in may be the row's own producer.** In a recreated topic a model tester got the log 1, 2, 4, 3, 5, 4, 5: batch 4 came early under the new name, and the stand-in, which had no row, let it resume there.
After a recovery a copy of the row did the same. So only a stand-in with batches of its own may resume. Any other gets a batch only after a search of the log, if it is a first batch or the row has long passed its sequence:
the bar alone let a retry through at its second try. A stand-in's batch is also compared with the row once more, as a copy under the other name can be stored between its two calls.

| Option | Verdict |
|---|---|
| The id names its user, or that it is transactional | It has no bits to spare, and the ids that exist would lack them |
| A lower epoch may take a row back | Built and taken back: a new epoch no longer shut out the old one's late copies |
| Refuse all but the first user | Ids can be guessed, so the wrong user could come first |
| Key every row by id and user | Imports and recoveries know only the id, and all producers would start anew when logins are turned on |
| Copy the row for a second user | A late copy from the producer's former self would be stored twice, and it could not change back |
| Take the row over at the first call, before the stand-in is tried | A pipelined batch whose sequence an impostor had lined up would overtake the one before it |

**Cost.** With logins, 6 bytes in each entry, 4 in each row, and two more lookups in the table for a batch. A producer whose id was taken sends each batch twice inside the realm.

**What remains.** If a producer's first batch under a new name also starts an epoch, that epoch does not shut out a late copy of the old one's next batch, which looks like a true owner's.
An id that has no owner while its producer is in mid-epoch can be taken. The producer then waits 10 s, gets "perhaps stored" and must start a new epoch. That is possible until its first batch after an upgrade, an adoption or a recovery, or once its last batch is forgotten or its topic recreated.
So must one that changes its user among batches that a recovery has lost. kafkajs never does, and needs a new producer, also if it changes its user in a lent epoch.
A late copy under another name is stored if the search cannot show its first copy: retention has deleted that, or the copy begins an earlier epoch and was compacted or renumbered. To refuse those would let any user shut a producer out.
A refusal bars only the copies that come under the same name, or that continue the row.
Another's refused batch that comes first costs the owner a retry for each batch.
By reading, a first batch can be doubled if its port pauses between its two calls while more than five of the producer's batches are stored. And the question whether a batch is stored does not search another user's row,
so it can call a long-passed batch absent.

**Tests.** In `TransactionFoldTest`, `aPlainBatchWithItsIdDoesNotFenceATransactionalProducer` and the five after it. `ProducerOwnersTest` and `RowOwnersTest`.
