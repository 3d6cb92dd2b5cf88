# Scheduled messages for one time changed places when a clock stepped back

**Found by** the model tester of the core.

**How it showed.** A and B were scheduled for the same time, and the leader's clock stepped back 2 s in between. B came first.

**Cause.** A message's lane follows from its delay, and among equal times the longer lane is taken to have come first. That
holds only while append times never fall.

**Fix.** A leader never gives a batch with scheduled messages an earlier time than the partition's last such batch, in its
state or its inherited entries. The fold is unchanged. It costs nothing.

**Test.** `ScheduleStoriesTest.messagesForOneTimeKeepTheirOrderWhenEveryClockStepsBack`.
