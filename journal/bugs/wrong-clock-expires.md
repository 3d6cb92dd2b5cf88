# One wrong clock expired records, and delivered scheduled messages early

**Found by** the model tester of storage. The early deliveries were seen in [the large runs](../northwind.md).

**How it showed.** With one member down and the leader's clock 8 days behind, 300 of 600 records were deleted 20 s after
they were written, under a retention of 7 days. In the large runs a message came 108 ms early.

**Cause.** Dating and expiry shared one median, "of two the earlier", which is the safe side only for expiry. The verdict
was cached for a minute. Peers told their time in whole minutes, so a clock within two minutes was believed: enough to
empty a topic with a short retention, which the tester had not tried. Deliveries went by the leader's clock alone.

**Fix.** Each envelope carries the sender's time in milliseconds (`PeerClock`). `MemberClocks` answers two questions,
caches nothing, and has no tolerance on the unsafe side:

- A batch is dated no earlier than most members' clocks, and of two that are up by the later.
- A time has passed once it has by the leader's clock and by most members'. Expiry and deliveries both ask that.

Lowering a date to the others' median was the first idea for a leader that is ahead. It is unsafe: a peer's time is only
known to be *at least* what its last envelope said, and that envelope may have been long on its way. So a date is lowered
only to two minutes past the median, and [the rest is cured by age](clock-ahead-stops-retention.md).

**Cost.** Seven bytes in an envelope. A delivery comes later by a link's delay, and waits for a follower's slow clock
while another member is down. Nodes of earlier builds are taken to agree as far as their minutes allow. A leader that is
behind can still date a batch early by the delay of its peers' last envelopes.

**Tests.** `ClockStoriesTest`. `RetentionIsKept` and `NeverEarly` no longer excuse what one wrong clock does
(`WrongClocks`), except in a cluster of one node: the first version forgot those, and seeds 1 and 48 failed.

A first version carried a peer's time forward by whole milliseconds, which can be one too many: seed 1657 delivered 1 ms early.
