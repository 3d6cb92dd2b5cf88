# A renewed node vouched for records that nobody had checked

**Found by** the model tester whose part was the review's leads. A node with a bad journal and another realm's store was
renewed, served that realm's records, and gave them to new disks.

**Cause, fix and cost** are those of [a store that outlived its journal](old-records-in-new-topic.md). A foreign
store is set aside beside a sound journal too, and [what is copied is checked](repair-undone-by-kill.md) against its
digest.

**Test.** `StoreTest.aStoreFromAnotherDiskIsSetAsideWithItsRealmUntilItIsEmpty`, and those named there.
