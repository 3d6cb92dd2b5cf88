# The simulator went beyond the fault bound, and demanded a recovery

**Found by** a sweep of seeds, at 2140687. The product was right.

**How it showed.** A partition ended with "no quorum: most of nodes are restored from backups, or have lost their disks".

**Cause.** One member's disk was restored from a backup in the first storm. A stall of another outlasted that storm, so the leg was not renewed.
Runs of transactions wait for no recovery between storms, yet the second storm chose a new victim, and ruined its journal. Two of three disks were then lost.

**Fix.** `FaultBound` keeps its victims until it is told that the realm has recovered. A run of transactions tells it so if every leg is renewed and released by then. No check or timing has changed.

**Tests.** `tools/sim/schedules/second-victim-before-repair.txt`.
