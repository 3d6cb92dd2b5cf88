# A second recovery from the same backup used the same offsets

**Found by** a model tester, on real processes. A cluster went back to one backup twice, with `recover` each time. Both resumed at
10^12, and a consumer skipped 50 new records. Producer ids were given out twice too.

**Cause.** A leap followed from the leg's number, and the highest so far was in the catalog, which goes back with the backup. The
second recovery had the same disks and the same order as the first. Only the clock differed.

**Fix.** Each leap has a time: the middle of all nodes' clocks, in seconds since 2025. If most clocks are not within a minute of that, the
command waits. If it is over a minute behind a leap that a disk knows of, or is past 2075, the time leaps by itself, by as much as 10^12 offsets.

| Counter | Goes to | It passes a forgotten leap unless |
|---|---|---|
| Offset | 5 million times the time, which is below 2^53 until 2082 | The partition averaged more than that a second |
| Index | The time times 2^32, so every route carries it | |
| Leader epoch | The time, [or 20 further](restore-lowers-leader-epoch.md) | Leaders changed more than once a second, or leaps came under 20 s apart |
| Catalog version | A million times the time | |
| Producer id | A block for each 128 s, and within it by the millisecond | A node gave out over 1,000 a second, or by rare chance |
| Topic number | On by the time modulo 50,000, as each number costs every node a bit | That falls among the forgotten topics' numbers |

**What failed.** Adding 10^12 for each leap on top of the clock runs ahead of it, so two forgotten recoveries would stay ahead for days. Legs
cannot go by the clock, since the last release multiplies their numbers by 10^12.

**Cost.** Offsets are larger, and a plan can only say "or later". A gap used to hold 10^12 lost records, and now holds 5 million for each
second since the last leap, or since 2025. The best copy's node must run this build. A node's block has a quarter fewer producer ids at worst.

**What is left.** If the clocks go back with the disks, nothing differs between the two recoveries. A leap by the last release
[runs ahead of the clock](leap-ahead-of-the-clock.md).

**Tests.** `RecoveryStoriesTest.aRecoveryFromABackupPassesThoseThatTheBackupLacks`, `soDoesItsLeaderEpochThoughOneClockIsBehind`,
`aRecoveryWithNoCopyPassesTheLastWhateverAllClocksSay` and `nothingIsRecoveredWhileMostClocksDiffer`.
`soDoesOneForWhichTheClocksHaveGoneBackToo` is expected to fail.
