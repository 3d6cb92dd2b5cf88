# `recover` gave up records that stores with bad journals still had

A known issue, which the model tester whose part was storage had shown. Two members had bad journals beside whole stores,
and the third had lagged. `recover` went on from the third, and gave up all that came later. Where that had an unconfirmed
tail, the tail took the acknowledged records' offsets.

**Cause.** Stores that were set aside counted only if no log at all was left.

**Fix.** The order names the node whose such records go furthest. The best copy's node reads them from there, once its own
store ends (`StoreSurvey`). They had committed, so they overrule its tail. Their node then takes them back by digest, and
nothing is written off before it knows the new state.

**Cost.** Those records cross the network once more. If a delivery is among them, that message is in the log twice.

**Test.** `RecoveryStoriesTest.storesThatOutliveTheirJournalsDoNotSplitTheLogAndAreKept`.
