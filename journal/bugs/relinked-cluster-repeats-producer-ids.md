# A cluster linked after a restore could repeat producer ids

**Found by** a model tester, as a lead, and shown in the simulator only. A realm goes back to a backup from before a link, and another cluster
is linked. If a producer of the forgotten cluster still runs, a new one can get its id, and one's batches pass for the other's retries.

**Cause.** An id is a cluster's number, a block and a counter. The catalog gives the number again, and every cluster began at block zero.
Only the counter differed, which starts by the clock and comes round every 18.6 hours.

**Fix.** A linked cluster's blocks start by the clock, as a recovered one's do.

**Cost.** None to speak of: a cluster that is linked in 2075 still has four million blocks.

**Test.** `RecoveryStoriesTest.aClusterThatIsLinkedInAForgottenOnesPlaceGivesOtherProducerIds`.
