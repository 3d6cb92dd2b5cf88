# A restore after two recoveries lowered the leader epoch

**Found by** the model tester whose part was the changes to recovery, with stock clients on real processes. A cluster was recovered twice,
and then went back to a backup from before both. The epoch fell by 936. A Java 2.8 group got nothing more, and reported no error.

**Cause.** Each leap added 1,000 to the greater of the epoch and the time. A second within 17 minutes thus ran ahead of the clock, which
is all that a restored cluster has.

**Fix.** The epoch goes to the time, or 20 further if that is more.

**What failed.** The clock cannot count faster, since 50 years of seconds nearly fill the 31 bits.

**Cost.** Shortly after a leap, the next passes fewer leaders that no survivor knows of: 20, or one for each second between them.

**Test.** `RecoveryStoriesTest.andAfterSeveralRecoveriesInARow`.
