# Members differed after a recovery from bad journals

**Found by** the model tester whose part was storage. `recover` kept a survivor's unconfirmed batch. The two nodes with
bad journals still had the acknowledged one at that offset, and served it.

**Cause, fix and cost** are those of [a store that outlived its journal](bug-old-records-in-new-topic.md). Their batch
does not match the recovered digest, so it is not taken back. It stays set aside until retention passes the recovery's
gap. `recover` does not look into such stores, and lists those offsets as at risk.

**Test.** `RecoveryStoriesTest.storesThatOutliveTheirJournalsDoNotSplitTheLogAndAreKept`.
