# After 25 recoveries, a second restore of one backup used offsets again

**Found by** a model's reading of [the leaps by the clock](second-restore-reuses-offsets.md), and shown in the simulator.

**How it showed.** A realm was recovered 30 times, and backed up. Two restores of that backup both resumed at offset 496,000,000,000,000.

**Cause.** A leap also passes all that earlier releases can have added in as many leaps, which grows with their square. From the 25th on that is
ahead of the clock, which then counted for nothing. A thousand handoffs count as a leap.

**Fix.** That bound rises with the clock too, at a tenth of its rate.

**Cost.** The bound takes over one leap sooner.

**What is left.** From then on, a backup that has missed two recoveries resumes below the second. So does one that has missed one, if a partition has
averaged 500,000 records a second since. On paper, no rule by the leg and the clock can pass the next leg's bound. Dropping the bound would give out
an earlier release's offsets again, as nothing records that a realm has never run one.

**Tests.** `RecoveryStoriesTest.aBackupThatIsRestoredTwiceUsesNoOffsetAgainAfterManyRecoveries`. `norIfItHasMissedTwo` is expected to fail.
