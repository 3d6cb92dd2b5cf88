# A file backup that was slower than the journal restored nothing

**Found by** a model tester (review of the changes to recovery).

**How it showed.** Three nodes took 40 MB/s while their journals were copied at 20 MB/s. After the restore, `recover` found no catalog, in 3 of 3 runs. At equal speeds one run passed.

**Cause.** `JournalFolder` renames, zeroes or deletes files that the copy has already listed.

**Open.** No fix has been tried. A backup could stop the reuse of journal files, and link them as it links the store.

**Test.** None yet. One that wrote 1,000 records and a checkpoint between the listing and the copy still restored.
