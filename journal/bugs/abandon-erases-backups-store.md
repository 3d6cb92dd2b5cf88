# `abandon` erased what the backups' stores held

**Found by** a model tester of the operator's tools.

**How it showed.** A held move's source was backed up by the manual, and restored. After `abandon`, all 1,000 keys of a table and 100 scheduled messages were gone.

**Cause.** Such a store is ahead of its journal: it has dropped old values and delivered messages, and has their successors beyond the state's end. `recover` keeps those, but `abandon` erased them.
It also started a partition empty whose records had outlived all its journals.

**Fix.** If any survivor's store may go beyond the best copy, `abandon` surveys the stores with the same code as `recover`, and erases none of them. It also lists what a search has failed to save.

**Cost.** Each such partition, and each compacted one, takes a few more reads. An earlier release's node still erases.

**Tests.** `BackupStoriesTest.abandonKeepsWhatTheStandbysStoresHoldBeyondTheirJournals` and `andWhatHasOutlivedAllTheirJournals`.
