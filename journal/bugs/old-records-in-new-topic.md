# A store outlived its journal, and was believed

**Found by** the model tester whose part was storage. After a bad journal and `init`, a new topic served an old topic's
records and dropped its own. Three more finds have this cause: [unchecked
history](renewed-node-vouches-unchecked.md), [a split log](recover-splits-after-bad-journals.md) and
[orphans](orphans-after-bad-journal.md).

**Cause.** Files name their records by partition and offset alone, and a new journal took over the old store. Whatever
lay at an offset counted as held, so the log's own batch was skipped.

**Fix.** A store names its disk id and its realm, in a file of its own folder. A store of another disk id is renamed,
and the node begins with an empty one (`Stores`). So the store in use holds only what was written under its journal, and
no reader needs to know of any doubt. What is set aside may be the last copy. `Reclaimer` takes back each chunk that
matches the log's digest, and `Leftovers` frees the rest once the leader has confirmed that it is not needed. Another
realm's records are never deleted.

**A second thought.** Taking records back takes time, and `recover --accept-loss` wrote off meanwhile what no store in
use held. A node now says that it is still at it, and `recover` and `abandon` give up none of that partition's history.

**Rejected.** Marking ranges as unproven in place needs a check at every reader, a mark that outlasts restarts and
merges, and an erasure when the log brings a batch for such an offset. An earlier release would forget the marks.
Erasing the store loses the last copy. Refusing `init` leaves a single node with no way on.

**Cost.** After a bad journal the node writes its records once more, chunk by chunk, and reads for its consumers from
peers meanwhile. A chunk of which it has only a part is copied from peers whole. A store that no run of this release has
opened names no realm, so if its journal is found bad at that first start, what is not taken back stays until an
operator deletes it. Earlier releases ignore the new files.

**Tests.** `DamageStoriesTest.aRealmThatIsFoundedOnAnOldStoreServesItsOwnRecordsAndKeepsTheOthers`,
`theLastCopyOutlivesItsJournalAndIsTakenBackOnceProved`, and the simulator's new fault `BAD_JOURNAL`.
