# Two faults among three members stall a partition

**Found by** the model that listed the known bugs, in the manual's fault bound. **Still open,** except that an upgrade now [lends its wave's seats](../stand-ins-in-an-upgrade.md).

**How it shows.** A partition waits if one member is gone and another has restarted, if most have restarted and one is missing, or if a member fails while a drained one is down.

**Why the first two cannot be fixed.** Let A run, B restart and C be silent. Two histories look the same to A and to the new B:

1. B has its own disk, and C is dead.
2. A was cut off for a while, B and C acknowledged a write, and B came back from a backup. C is only cut off.

The second has one restored disk and network faults, and must lose nothing. Going on in the first means going on in the second, where the write is lost and its offset is used again. That A was the leader does not help, as B and C may have elected another. A mark of a clean stop does not, as a backup has it too. Only giving up the promise about restored disks would, or a counter that cannot be rolled back, which a data folder is not.

| Further ways, reasoned and not built | Why not |
|---|---|
| Record each election in the control partition, so that a surviving leader can rule out the second history | B and C could then no longer go on by themselves, which the fault bound promises. And if the survivor is a follower, it may lack a write with no election at all |
| Ask other nodes how far they saw B's journal | They hear of it only now and then. That can prove a disk old, but never current |
| Let B, as it stops cleanly, leave its last position with the others | Both hold that word, so each could go on with B's next run, and B can be restored in between. Left with one only, it is a new kind of vote, and no help after a kill |

**Why the third is left.** A drained node that still runs votes and acknowledges, so a fault then stalls nothing
(`aDrainedMemberThatRunsStillMakesAQuorum`). Once it is stopped, two of three members are down, so the one left may lack acknowledged writes. It can only be prevented, by giving a drained node's seats to others before it stops. That copies all of a cluster's data in each upgrade, and is impossible with three nodes. An operator who wants it can use five replicas, or `decommission`.

**What was tried for the third.**

| Way | Outcome |
|---|---|
| Replace a drained node after 3 s, as any other | Run in the simulator. The story passes, but `DrainStoriesTest` fails: a restart then copies the node's data, which a drain promises not to do |
| Lend the seat to a node that takes only new entries | Not built. The lender would become a former member, so all three would read their whole history again before the release, at each restart. Avoiding that needs a kind of member that holds no history, which every verdict of safety would have to know |
| Let the last member go on, as every commit needed it while the drained one was down | Unsound. If the two are only cut apart, each is that last member |

More nodes do not help by themselves. With three replicas a write is acknowledged from two, so some two of any five nodes hold its only copies.

**Test.** `StalledPartitionStoriesTest`, expected to fail.
