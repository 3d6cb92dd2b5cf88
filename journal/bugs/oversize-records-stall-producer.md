# Two oversized records stalled idempotent librdkafka for 10 s

**Found by** the model tester of public reports.

**How it showed.** Valid records timed out, where Kafka stores them at once.

**Cause.** The second failure leaves a gap in its new epoch, which it closes only when told. A gap was reported only
after 10 s, in case a batch was on its way through another node.

**Fix.** It is told at once if the node has led the partition for 10 s, and has refused no earlier batch of that epoch
on the connection. A producer sends its oldest batch first, so nothing can then fill the gap.

**Wrong guess.** At first a batch that was too large counted as such a refusal, and librdkafka 1.9 still stalled once. It
never sends that batch again.

Since [refusals are logged](../refusals-in-the-fold.md), it is told at once after a change of leader too, if its connection awaits no earlier answer.

**Test.** `LibrariesTest.tellsAtOnceOfAGapThatNothingCanFill`.
