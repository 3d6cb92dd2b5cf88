# The status said that lagging standbys took all writes

**Found by** a model tester, on real processes, with a link of 2 Mbit/s.

**How it showed.** The standbys were 37 s behind. The page was green, and `move status` said that they "take all their writes". `abandon` then lost 35,424 acknowledged messages, and its list and the report read as after a loss of none.

**Cause.** That sentence was fixed text. Nothing measured the lag, and the survivors were never told how far their leader had got.

**Fix.** [The lag is measured](../lag-of-a-hold.md), and survivors keep their leader's last word.

**Cost.** About 30 bytes in each envelope of a node that takes part in a move, and a look at each such replica twice a second.

**Test.** `CreditStoriesTest.theLagOfStandbysIsShownInSecondsAndRecordsUntilTheyHaveCaughtUp`, `AbandonStoriesTest.theListAndTheReportCountWhatTheStandbysLacked` and `MoveTextTest`.
