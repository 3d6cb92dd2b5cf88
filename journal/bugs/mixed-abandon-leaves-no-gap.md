# `abandon` listed a gap that a survivor of the last release did not leave

A model tester found it by reading, and showed it on real processes. One of three survivors ran this build, at feature
level 4. Asked through that node, `abandon` listed "next offset 1000000000000" for every partition. Those whose best copy
was on another node gave the lost records' offsets to new ones.

The node with the best copy writes the new state, and the last release ignores the field that asks for a gap.

Each node now says in its holdings that it leaves gaps. If one does not and a partition needs a gap, `abandon` changes
nothing and names the nodes. The cost is that the operator must first start those with this build. Asked through a node of
the last release, it still does what that release did, and lists no gap.

Test: `AbandonStoriesTest.aSurvivorOfAnEarlierReleaseIsNotTrustedToLeaveAGap`.
