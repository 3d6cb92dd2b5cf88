# A record whose time had just passed fell behind its producer's next

**Found by** a model tester of stock clients.

**How it showed.** With `baton-deliver-at` 1 ms in the past on every second record, 1,314 of 160,260 were out of order.

**Cause.** The leader knows the other members' clocks only as of their last envelopes. It scheduled a record whose time fell in that lag, and stored the plain ones after it at once.

**Fix.** Such a batch waits in the partition's queue of writes, with all behind it, until the clocks show its time, for at most 1 s. A slower envelope does not take that back.
A leader that hears too few members to tell the time gives a retriable error.

**Cost.** The partition's writes wait for about a link's delay. While a leader's clock is far ahead, a batch that only it finds due holds them for the whole second.

**Test.** `PastRecordStoriesTest.itKeepsItsPlaceThoughTheOtherClocksHaveYetToShowItsTime`.
