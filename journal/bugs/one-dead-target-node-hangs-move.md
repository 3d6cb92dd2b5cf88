# One dead node in a target of five hung a move

**Found by.** A model tester, whose part was "upgrades", on real processes.

**How it showed.** The catalog stayed on the source, while the status said "about 1 s" and listed nothing as stuck.

**Cause.** The catalog wanted five live nodes, and `Mover` gave up on a partition in silence.

**Fix.** The catalog moves onto three, and is repaired to five later. Any partition that the target cannot seat is
listed as stuck, with the nodes that are missing.

**Cost.** None.

**Test.** `StalledMoveStoriesTest`.
