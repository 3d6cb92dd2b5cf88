# Broken links stopped a move where no source member reached every target

**Found by** the model that fixed [the case of one link](one-link-stops-move.md), as what that fix left.

**How it showed.** Every partition stayed in `shadowing` when each of three source nodes was cut from another target
node, or when a cluster of one node was cut from one. If that one was the target's controller, they stayed in `planned`.

**Cause.** A seal could name only nodes that its leader reached, and the one way round was another member that reached
them all. A controller's plans likewise went round a cut only through another member.

**Fix.** If no member can take over, and all planned nodes within reach say that they reach the rest, the seal names the
rest with no incarnation. First legs name a node that is down in that way, so the quorum's rule is unchanged, and a
majority must still be named in full. The next leader renews the leg. If the planned leader is the one out of reach,
another stands in and hands over to it. A controller that is cut from the only member of the catalog gives way to one
that is not.

**Cost.** Such a partition waits 1.5 s longer in `shadowing`, and needs both named members until the renewal. A plan
with `--copy-first` needed [more](copy-first-waits-for-links.md).

**Test.** `BrokenLinkStoriesTest.aMoveGoesOnThoughEverySourceIsCutFromAnotherTarget` and
`aMoveGoesOnFromAClusterOfOneNodeThatIsCutFromANodeOfItsTarget`. A thousand random seeds never reached such a seal, so
`aLegThatBeganWithoutAMemberOutlivesTheLossOfAnyDisk` wipes each member of one.
