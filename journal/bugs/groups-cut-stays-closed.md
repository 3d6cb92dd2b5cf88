# An adopted group's cut could stay closed, or hold up the rest

**Found by** a model's reading of the design. None of it was seen on a real Kafka.

| Cause | Fix | Test in `GroupCutTest` |
|---|---|---|
| A partition could refuse an imported offset for lack of room, after the lock | Room is reserved before the cut, as for a transaction, and the budget then refuses no imported offset | `groupsStayOnKafkaUntilTheirOffsetsHaveRoom`, with `AdoptionStoriesTest.anOffsetThatHasLeftKafkaIsStoredBeyondTheLimit` |
| An importer that took over after the lock needed every Kafka replica | The lock needs all of them in sync, so a successor can do with most | `aSuccessorGoesOnAfterTheLockWithMostOfKafkasReplicas`, `nothingIsLockedOnceAReplicaHasLeftTheIsr` |
| Four blocked cuts took all the turns | One that is blocked for 5 s goes to the back (`GroupCutQueue`) | `blockedCutsLetOthersPass` |

**Cost.** One more call for each offset, while its group is still on Kafka.

**Rejected.** Marking imported commits as `decided` would also let them pass a coordinator's fence. Leaving blocked cuts running beside new ones would unbound their memory.

**What remains.** Members are not weighed. The fold's limit of 64 MiB of offsets in a partition holds in the reservation, which a new leader forgets.
