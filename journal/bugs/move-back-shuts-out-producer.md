# After a quick move back, nodes turned producers away

**Found by** the model tester of open leads.

**How it showed.** A librdkafka producer that shared an address and client id with a dismissed monitor waited 14 s.

**Cause.** `LagMonitors` forgot a name only with time, even when the node had work again.

**Fix.** It forgets all names while the node leads anything, or has no reason to leave. It costs nothing.

**Test.** `DismissalTest.turnsNobodyAwayOnceItLeadsAgain`.
