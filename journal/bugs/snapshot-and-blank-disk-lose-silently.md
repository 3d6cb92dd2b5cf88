# A snapshot beside an emptied disk still made a quorum

**Found by** the model tester whose part was recovery, on real processes. One member came back from a snapshot and was told so, one was
emptied, and the third had lagged. The partition served at once, and gave 100 acknowledged offsets out again.

**Cause.** The two kinds of lost disk were counted apart, and neither was a majority.

**Fix.** `Quorum.isTurnedBack` counts them together.

**Cost.** Such a partition waits for `recover`, even if the third member was in step.

**Test.** `RecoveryStoriesTest.soDoesAPartitionWithOneSuchMemberAndOneThatIsEmptied`.
