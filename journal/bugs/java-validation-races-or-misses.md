# Java 4 either races with its validation, or misses a break

**The race is open. Found by** the work on [leader epochs](../leader-epochs.md).

**How it shows.** For a day after a loss of power or a topic's recreation, a change of leader can make a slow KIP-848 consumer throw and skip. One that does not poll at all in that day notices neither event.

**Cause.** Java validates whenever Metadata shows a new leader with an epoch, and only then.

**Fix for the miss.** After that day, a connection's first fetch of such a partition is refused with a hint that has the epoch, which makes Java validate (`EpochHints.takePrompt`). A hint cannot start the race.
A refresh cancels that validation, and a partition with nothing to validate causes one. So a consumer that has begun to validate is prompted again, up to five times, until its fetch names an epoch.

With the day set to nothing in a patched build, 16 Java 4.4 consumers with `assign` slept through a restore, half of them with five more partitions that were empty. All validated, and none skipped, in one run.

**Cost.** For as long as a topic that has had a break exists, each connection of Java 4 takes two more round trips, or a refresh, before its first records. It remembers 1,024 partitions, and at first served the rest unprompted.
Now they are prompted until served ones make way. Such a consumer can be prompted again for a partition that has left its fetch session.

**Why the race is open.** Hints alone would end it. But a node that is about to send a consumer on serves it unprompted, and a restart brings many refreshes, so the first day still rests on Metadata.
Its requests come by any connection, and do not show that their consumer has validated.
Showing every epoch, and giving batches without them, were [both built](../leader-epochs.md#the-options), and each skipped records.

**Tests.** `LeaderEpochsTest.java4IsSparedTheRaceOnceItHasValidated` is expected to fail. `java4MustValidateAfterABreak` and `afterADayItIsPromptedAgainOnlyIfItHasBegunToValidate` show the fix. `EpochHintsTest` goes past the limit.
