# A burst among nodes that all lack packets was taken for a choked link

**Found by** `OverloadStoriesTest.aMilderShortageOfPacketsSetsOffNoReactionEither`, on commit 17104c95 and not on its neighbours.

**How it showed.** The worst-off node was found slow, and hung up on its clients.

**Cause.** A verdict took one second of waits over 1 s. A trace of 30 other seeds, which all passed, had such spells of up to about 0.7 s, so the
margin was a matter of luck.

**Fix.** It takes 2 s while the judge is out of packets too. The story then passes on that commit.

**Cost.** In such a shortage a node that is truly choked keeps its leaders for a second longer.

**Test.** That story, and `aChokedNodeLosesItsLeadersEvenToHeirsThatAreOutOfPackets` for the other side.
