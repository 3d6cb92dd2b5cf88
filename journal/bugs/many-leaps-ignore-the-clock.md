# After 25 recoveries, a second restore of one backup used offsets again

**Found by** a model's reading of [the leaps by the clock](second-restore-reuses-offsets.md), and shown in the simulator.

**How it showed.** A realm was recovered 30 times, and backed up. Two restores of that backup both resumed at offset 496,000,000,000,000.

**Cause.** A leap also passes all that earlier releases can have added in as many leaps, which grows with their square. From the 25th on that is
ahead of the clock, which then counted for nothing. A thousand handoffs count as a leap.

**Fix.** That bound rises with the clock too, at a tenth of its rate.

**Cost.** The bound takes over one leap sooner.

**A backup that had missed two recoveries** still resumed below the second, as no rule by the leg and the clock can pass the next leg's bound. But no earlier release
runs at level 10. So a realm that gets there with at most 20 leaps counts no more than 21 towards the bound, and the catalog remembers that (`RecoveryJumps.hasFewUntimed`).

**What is left.** A realm that made over 20 leaps below level 10 keeps the bound. Freezing it there too was rejected on paper: offsets would then rise by only
500,000 a second, which a partition that loses every copy can have outrun.

**Tests.** `RecoveryStoriesTest.aBackupThatIsRestoredTwiceUsesNoOffsetAgainAfterManyRecoveries` and `norIfItHasMissedTwo`. `norIfItHasMissedTwoBelowLevel10` is expected to fail.
