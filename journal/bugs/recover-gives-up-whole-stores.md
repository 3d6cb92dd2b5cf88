# Recover gave up records that every store still had

**Found by** the model tester of the operator's tools. Three bad journals beside whole stores gave "none, all of it".

**Cause.** Nodes listed only replicas, and a partition with none started empty.

**Fix.** Nodes also say where the records end that they have no log for (`Strays`). If no log is left, the node that has
the most describes them as chunks, and members take back what matches. The test found two more faults. If every node had
forgotten where a partition had moved, it was left out, as its first cluster had retired. And a node that had restarted
waited for that cluster's nodes, if the retirement was the catalog's last entry.

**Cost.** One read of those records. Commits and pending scheduled messages were in the journals, so they are listed as
lost, and records that had been deleted lately may be back. If any log is left, it is still the best copy, and
[records beyond it](recover-ignores-set-aside-stores.md) are added.

**Test.** `RecoveryStoriesTest.storesThatOutliveEveryJournalAreKept`.
