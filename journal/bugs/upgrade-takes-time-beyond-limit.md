# In mid-upgrade, a time beyond 366 days was acknowledged

**Found by** the model tester of producers' fixes.

**How it showed.** A record whose `baton-deliver-at` was in microseconds went through an upgraded node to a leader of the previous release. It was
acknowledged, and would have been pending for thousands of years. Either build alone refused it.

**Cause.** Since [an earlier fix](clock-behind-refuses-scheduled.md) the port only marks such a batch, and an earlier release ignores the mark.
That release also kept the port's other note, a second form of a batch whose times are past, and so logged such a batch twice over.

**Fix.** A node that would forward a marked batch to an earlier release refuses it, and leaves the second form out of any other.

**Cost.** While a leader runs an earlier release, the port's clock alone decides, as it does in that release.

**Test.** `CallsTest.aTimeThatIsTooFarAheadGoesOnlyToABuildThatWouldRefuseIt`. `ScheduledTest` again follows the limit through to the client's error.
