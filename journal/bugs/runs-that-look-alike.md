# Losses and waits that no node can avoid

**Found by** models' reading. Each row has two runs that leave every running node with the same disk and messages, and that need different answers.
These are arguments: no fix was built for them.

| Issue, and its test | One run | The other |
|---|---|---|
| A message is delivered again: `norIsOneWhoseDeliveryIsLost` | The survivor is cut off. The others deliver it, and are lost. It must not come again | They are lost before it is due. It must come |
| `deletedRecordsDoNotComeBack` | The survivor is cut off. The others commit a deletion, and are lost | Nobody asked for one, so the records must stay |
| `noOffsetThatWasReadHoldsAnotherRecord` | The others committed the survivor's tail, so it must stay | They elected a leader, and put other records there |
| `aProducerThatRetriesItsSecondBatchFirstKeepsItsOrder` | The first batch is on its way, so the second must wait | It was acknowledged and lost, so the second would wait for ever |
| `aRestThatAnEarlierReleaseBuiltIsNotStoredAgain` | The stored batch is the retry's rest | A producer without idempotence sent the same records |
| `aClusterThatIsRestoredFromBackupsUsesNoOffsetAgain` | Its snapshots lack later offsets, so it must leap | It lost power, and promises offsets without a gap |
| `soDoesOneForWhichTheClocksHaveGoneBackToo` | It is the first recovery from this disk at this time | It is the second, and must pass whatever the first chose |
| `andNoRecoveryForgetsOneThatIsOutOfReach` | A cluster was linked after the backup, and is cut off | None ever was, so `recover` must end |
| [A rebuilt shard waits](down-partition-holds-rebuilt-shard.md) | The partition that is down has no commit of the group, whose offset is 40 | It has one of a later creation, so 40 is a deleted group's and its consumer would skip |
| [A write-off hides a transaction](write-off-hides-committed-transaction.md) | Its lost marker was a commit | It was an abort. Below level 10 the state is the same. A sketch's 32 numbers cannot tell all large sets of aborts apart, though more than 30 might be decoded |
| [A twin takes a node's place](twin-leaves-node-unreachable.md) | The node is paused, and the newcomer is a mistake | Its machine is gone, and the newcomer replaces it |
