# A drain gave up on kafka-python 2.0.2 before it had followed

**Found by** the model tester of clients.

**How it showed.** The drain ended after 92 s, and the stop then failed 2 sends of each producer.

**Cause.** It ignores a throttle, so it is never quiet enough to be closed, and its own refresh comes after 5 minutes.
It does not retry, so a refusal or a close would fail sends too.

**Fix.** A kafka-python that produces below v8 is awaited for 6 minutes, and named.

**Cost.** Such a drain takes up to 5 minutes.

**What remains.** With a client id of its own it shows nothing of itself, and gets the 90 s of any other.

**Test.** `DismissalTest.waitsPastItsPatienceOnlyForAPlainProducerThatIsKnownToFollow`.
