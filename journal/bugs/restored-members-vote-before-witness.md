# Restored members voted before a witness had told them

**Found by** the model tester who checked the detection of restores, on real processes. Three nodes went back to snapshots while
a linked cluster ran. One started first, and the others reached that cluster a second after their start. They served the old
state, and gave 100 acknowledged offsets out again.

**Cause.** Only a candidate waited for witnesses, by its own uptime and links. The others voted at once. And that uptime
included the replay of the journal, so after a long one nobody waited at all. Nor did they wait for a node that had joined
just before the backup, which a replay does not yet find in the catalog.

**Fix.** A voter waits as a candidate does, and both count from the end of the replay. They wait for nodes that a peer names too.
Each vote brings the voter's state, so the candidate looks again when it counts them.

**Cost.** If most members restart while some node is down, the 2 s now run from the last start, and the next campaign can be
2.4 s later.

**Test.** `RecoveryStoriesTest.noMemberVotesBeforeSuchANodeHasHadTimeToTellIt`, and
`PeersTest.aNodeThatIsKnownOnlyByHearsayIsMissed`. The simulator's replay takes no time, so that part was seen on real processes only.
