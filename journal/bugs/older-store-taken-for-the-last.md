# An older store was taken for the last one set aside

**Found by** a model that read the code. It has shown only in a test.

**Cause.** `Stores.lastSetAside` could choose an older store.

**Fix.** It now chooses the latest. There was no run on real nodes.

**Test.** The case in `RestoreTest` that came with this fix failed without it.
