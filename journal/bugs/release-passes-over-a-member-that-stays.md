# A release passed over a bad copy at a member that stayed

**Found by** the simulator's `ReleasedHistoryIsRight`, in seed 2180452. Node 14 replaced node 13, which was let go while
node 15 had a garbled batch. Two good copies were left. No release of Baton had this.

**Cause.** To save reads, a member that stayed checked nothing if a new one replaced each that left. The check excused
that, and fired only because it knows no followers of a first leg, and so took node 15 for a new member.

**Fix.** Every member checks again, and the check has lost its excuse.

**Cost.** When a node is replaced, the members that stay read their history once, as in 0.10.0.

**Test.** `ReleaseStoriesTest.aMemberThatStaysMendsItsCopyBeforeAReplacedOneGoes`.
