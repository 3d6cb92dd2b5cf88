# One paused client stopped all larger requests on its node

**Found by** the tester of the limits that follow the heap. No release has it.

**How it showed.** A client sent a Fetch and a Produce of 3.6 MB on one connection while the node's room for requests
was busy, and then stopped reading. Another client's write of 20 kB had no answer in 20 s, though the room was empty.

**Cause.** A large request keeps all others out until it fits. Its connection was resumed then, but did not ask again
while its answers were unread, and so kept its claim. A connection that was waiting to close would do the same.

**Fix.** One that is resumed and does not ask again loses its claim, as other waiters lose their places.

**Cost.** It queues again once its client reads.

**Test.** `SharedBytesTest.aLargeTakerThatCannotUseItsTurnLetsTheOthersIn`.
