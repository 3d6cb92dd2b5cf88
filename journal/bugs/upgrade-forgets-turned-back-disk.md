# An upgrade forgot that a disk had been turned back

**Found by** the model tester of the recovery fixes, by reading, and then on real processes. Two members of three came back from snapshots
and were told so, under a build between two releases. Once they were upgraded, their partition served, and gave acknowledged offsets to new records.

**Cause.** [The lead](witness-forgets-furthest-position.md) was put before the runs in `turn-back`, under the same version. So the first run of an
older file was read as a lead, and no run was left.

**Fix.** The lead is stored with its bits inverted. Runs are positive, so a file that starts with one has no lead.

**Cost.** None. No release has written that file.

**Test.** `TurnBackFileTest.anEarlierBuildsFirstRunIsNotTakenForALead`.
