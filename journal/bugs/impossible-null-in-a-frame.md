# A buffer that had just been used was null

**Found by** `CatalogStoriesTest.aFullCatalogRefusesOnlyGrowth`, once, on Temurin 25.0.3. The story passed before and after, with the same seed.

`Frame.encode` threw a `NullPointerException` for its parameter `out`, at its last use. The bytecode has used it three times by then, and never assigns it. So the fault is the JVM's.
The story writes frames of megabytes after thousands of small ones, which probably discards compiled code in that method. The buffer is a slice that the compiler need not allocate, and must then rebuild.

**Suspected, not shown:** `ReduceAllocationMerges`, which has had such bugs (JDK-8347718). A loop over `Frame.encode` with small frames and then large ones did not repeat it in 48 runs.

**What was done.** The unit tests run without that optimization, so a second failure would clear it. Nodes still have it, as its cost is not measured and it may be innocent. A node that met this would halt before it wrote the frame, and lose nothing.
