# One huge batch stopped all copies from its broker, and no status said so

**Found by** a model's reading of the design.

**Cause.** An answer of over an eighth of the heap closed the connection. Kafka's client reports that as any other disconnection, so the same fetch was repeated for ever.

**Fix.** The link has its own limit, which tells the sender (`AnswerLimit`). The fetch is halved until one partition is left. `move status` names that, and it is tried only every 5 s.

**Cost.** Each try delays the broker's other copies, by 100 ms for each halving.

**Test.** `AdoptionRemediesIT.aBatchThatFitsNoAnswerIsNamedAndHoldsOnlyItsOwnCut`.
