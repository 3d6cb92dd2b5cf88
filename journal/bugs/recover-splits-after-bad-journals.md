# Members differed after a recovery from bad journals

**Found by** the model tester whose part was storage. `recover` kept a survivor's unconfirmed batch. The two nodes with
bad journals still had the acknowledged one at that offset, and served it.

**Cause, fix and cost** are those of [a store that outlived its journal](old-records-in-new-topic.md). `recover`
now [keeps their batch](recover-ignores-set-aside-stores.md) in place of the unconfirmed one.

**Test.** `RecoveryStoriesTest.storesThatOutliveTheirJournalsDoNotSplitTheLogAndAreKept`.
