# A first leader beside an elected one

## The problem

One simulated run in 100,000 ended with a control partition that was never released. It looked like a lost report, and a harmless
one. It was two leaders.

A seal names its leg's first leader, which needs no election. That node was cut off, so the others elected another. The new leader's
first message to it held the seal, as a fact, and its own `Open`. The follower checked that it did not lead, took the facts, became
the first leader by them, and then followed the sender without stepping down. It acknowledged the later term while it could still
append in the first, and a log that ends in an earlier term can vote for a candidate that lacks acknowledged entries.

No run had reached that loss, and no invariant spoke of the state before it.

## Choice

A member steps down whenever it follows a later term, wherever it came by its own. A leader now also checks, at every append, that
its term is the ledger's, so the whole kind fails at once. The history is a test in `CounterexamplesTest`.

The lesson: trace a failure of progress as far as one of safety.
