# A restore went back to an older store that was set aside

**Found by** reading, and confirmed by the test.

**How it showed.** A node that had lost its journal was marked as restored. It took the wrong store, found no checkpoint, and called its journal damaged.

**Cause.** A store got the lowest free number, and the highest was taken for the latest.

**Fix.** Numbers only rise, and only a store that still has its checkpoint counts (`Stores.lastSetAside`). It costs nothing.

**Test.** `RestoreTest.andNotToOneThatItSetAsideBefore`.
