# A lost disk that turned up made every write need all replicas

**Found by** the model tester of the operator's tools, on real processes. After a restore and `recover`, one node was started on its original
disk. Another was then drained and stopped, and every write with `acks=all` was refused.

**Cause.** The disk knew the version of the catalog at which a `min.insync.replicas` had been raised, and its peers took that over. A leader whose
catalog is older asks for every member. The recovered catalog had leapt by 1,000 versions, and 1,200 had been lost.

**Fix.** The version leaps by the clock, as the other counters do. That also passes the access fences of clusters that were not restored.

**Cost.** None.

**Test.** `RecoveryStoriesTest.theCatalogsVersionPassesAnyNumberOfLostChanges`.
