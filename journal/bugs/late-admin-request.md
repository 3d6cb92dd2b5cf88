# A node that woke from a pause undid `move back`

**Found by** a model tester that checked a record of clients' requests against the promises.

**How it showed.** `move/start` lay at a paused node while the operator moved and went back through another. The node
woke and started the move again. A late `move/release` ended a later wave's hold.

**Cause.** The admin port carried out a request whenever it read one, even from a closed connection.

**Fix.** The port makes a `Sender` [as the Kafka port does](late-topic-deletion.md), which also ends with the
request's 10 s. It is asked when the request reaches the protocol loop, and whenever its change is sent to
[the catalog's leader](acknowledged-config-comes-back.md). `recover` and `abandon` are asked only at their start, as
their rounds go on after the answer.

**Cost.** Such a request gets 503. So does one whose client shuts its half of the connection before the answer.

**Test.** `GateTest.aChangeWhoseClientHasHungUpIsNotMade`, and the drains of `CatalogStoriesTest`.
