# Deleting a small topic freed nothing on a full disk

**Found by** the model tester whose part was storage. A topic with 5.5% of the bytes was deleted from full `packs`
disks, and writes stayed refused.

**Cause.** A pack was rewritten only if a sixteenth of it had been removed, and only after a write of the store.

**Fix.** Until writes can resume, the pack with the largest removed share is rewritten, whatever that share. A disk that
another program fills sets that off too.

**Cost.** A full disk may rewrite a whole pack for a few records.

**Test.** `MergePolicyTest.aDiskThatIsFullGetsBackAnyPartOfAPackAndTheLargestFirst`.
