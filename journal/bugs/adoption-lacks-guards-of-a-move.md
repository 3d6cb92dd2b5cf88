# An adoption lacked some guards of a move between clusters

**Found by** a model, which went through the titles in this folder, and read the code behind each guard of a move. It did not run the rows that hold.

| Guard | In an adoption |
|---|---|
| No release while a held partition is weak | **Lacked.** `HeldHealth` looked only at partitions with standbys. Fixed |
| A later topic loses no replicas | **Lacked.** Only the plan checked. Now each cut does (`Adopter.misfit`) |
| The target's heaps take a topic's largest batch | **Lacked** in the same way, and fixed with it |
| The status shows no way back that is gone | **Lacked** for partitions that were being released. Fixed |
| A listing of groups is whole | [Lacked](listing-lacks-group-in-cut.md). Fixed |
| No limit stops an offset that is decided | [Lacked](groups-cut-stays-closed.md). Fixed |
| Gates for nodes, disks, quorums and waits | Hold, by `allowsCuts` |
| A full disk or a damaged batch stops the copy | Hold, in `UpstreamService` |
| A late step or an earlier move changes nothing | Holds: each step names its epoch or move |
| A late commit does not rewind | Holds for imported offsets |
| A change that its client gave up is dropped | Holds in the relay, but not at Kafka's brokers |
| No expiry by an old config, and no write to a deleted topic | Hold, by asking Kafka |
| Revocations bind within the lease | Holds |
| Deletions and producers' sequences survive, both ways | Hold |
| One broken link stops nothing | Holds, by `KafkaReach` |
| `abandon` needs the operator's word, and reuses no offset | Holds |
| Without a hold, the source goes only once every member has all history | Weaker. All members must be up at the cut, but one may lag or fail before the release |
| Clients are forwarded; stranded or fragile ones refuse a step | [Cannot hold](what-only-kafka-answers.md) |

**Cost.** A topic that is wider than Baton's cluster waits for `--accept replication`.

**Tests.** In `AdoptionStoriesTest`: `theReleaseIsRefusedWhileAMemberIsDown`, `aTopicThatHasChangedSinceThePlanKeepsItsReplicasAndItsBatches` and `onlyWholeTopicsAreReleasedAndThenNoWayBackIsShown`.
