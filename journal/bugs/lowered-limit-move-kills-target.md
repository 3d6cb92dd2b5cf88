# Lowering `max.message.bytes`, as `move plan` advised, let stored scheduled messages kill the target

**Found by** the model tester that checked its record of clients' requests.

**How it showed.** Pending messages of 16 MB moved to heaps of 256 MiB once the topic's limit had been lowered. When they fell due, every
target node ran out of memory.

**Cause.** [The check of the target's heaps](move-kills-smaller-target.md) went by the config, and not by what was stored. Delivery also
[charged too little](small-then-large-scheduled-kill-leaders.md) for such a message.

**Fix.** The check now also goes by the lanes' chunks. A chunk closes at 4 MiB, so its size shows a large message with no new state
(`Schedule.leastOfLargestBytes`).

**Cost.** Such a move waits for larger heaps, or until the message and all before it in its lane are delivered.

**What remains.** A message that is less than 4 MiB over the target's limit can pass. Plain records are not looked at: 24 readers of 16 MB records
did not harm that target. A chunk does not say how large its largest batch is, and noting that would change the fold.

**Test.** `SmallTargetStoriesTest.aMoveIsRefusedIfAStoredScheduledMessageIsTooLargeForTheTarget`. `orAStoredBatch` is expected to fail.
