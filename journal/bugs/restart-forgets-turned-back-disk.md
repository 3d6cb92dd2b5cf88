# A restart forgot that a disk had been turned back

**Found by** the model tester whose part was recovery, on real processes. Two members of three came back from snapshots, and running nodes
told them so. The partition stopped. One of them was restarted, and it then served, and gave 100 acknowledged offsets out again.

**Cause.** What a node was told was only in its memory. The witnesses had moved on to its new position once it was admitted.

**Fix.** `TurnBack` saves the incarnations that have run since, and the node tells its peers. A leg that names any other counts the disk as
lost. The file is emptied once no route names one. A witness also goes on telling a run that was admitted before their link came up.

**What failed.** Marking the folder as restored would change its id only at the next start, so a recovered cluster would stop again after
its next loss of power.

**Cost.** One small file, which earlier releases ignore.

The file is written in the background. A node that crashes within that sync [is told again](witness-forgets-furthest-position.md).

**Test.** `RecoveryStoriesTest.aRestartDoesNotEndTheWaitAndNoneAfterTheRecoveryBeginsIt`.
