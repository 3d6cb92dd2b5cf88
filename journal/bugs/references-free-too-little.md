# Deleting a small topic of large batches freed nothing on a full disk, and a larger one could cost space

**Found by** a model that read the store's references before their release. It is [a bug of `packs`](packs-delete-frees-nothing.md) again, now in both stores.

**Cause.** A file of references was emptied only once it had lost an eighth. And each was judged alone, although the journal's files at its
two ends stay for its neighbours. Where every second one had lost a sixth, the copies made a full disk 12% fuller.

**Fix.** On a full disk any loss will do. `ReferencePolicy` takes stretches of neighbours, and empties one only if the files that it alone keeps are larger than its copy.

**Two more from that reading.**

- Those copies took up to 192 MB/s from live traffic after a topic's deletion or during a move, however empty the disk. They now wait for what is spare while space allows.
- Only the count of a file's names kept the journal from reusing it. On a file system that makes links and reports one name, the journal overwrote the store's only copy. A link that does not show in the count is now taken back.

**Tests.** `ReferencesTest.aFullDiskGetsBackEvenASmallTopicsSpace`, `noCopyTakesMoreSpaceThanItFrees`, `whereLinksAreRefusedOrNotCountedBatchesAreWrittenTwice`, and `ReferencePolicyTest`.
