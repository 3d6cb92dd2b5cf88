# Baton's membership on Kafka did harm after it had left

**Found by** tests on real brokers, and by reading the code (adoption with a client's credentials).

## Kafka expired the offsets of a group that only assigns

**How it showed.** On Kafka 4.4, with a retention of a minute and a commit every second, the group lost all offsets a minute after Baton had left.

**Cause.** A join gives a classic group a protocol type for good. Kafka dates the offsets of an empty group that has one from its last member's leave, and not from their commits.

**Fix.** The shard notes whether the group had a type when it came. If not, and it has had no member on Baton, Baton follows its leave by a join and a leave in the consumer protocol.
Kafka 4 then replaces the classic group, keeps the offsets, and dates them by their commits. An admin client from before 4.0 may not describe such a group.

**Earlier releases have no such way.** The status and the log name the group until the operator has recreated it. The type goes only with the group, and these were the ways to that:

| Way | Why not |
|---|---|
| Join with an empty type | An empty group refuses it (`supportsProtocols`) |
| Delete the group, and commit again | It needs Delete, which Baton does not ask for. A deletion names no generation, so a paused node's would take every offset, at any later time |
| Commit with a retention of zero, so that Kafka drops the group | Kafka looks every 10 minutes, and the group would have no offsets meanwhile |
| Commit with a long retention, as versions 2 to 4 can | The application's next commit replaces it |

## A late join shut the group for 30 minutes

**How it showed.** A join that a paused coordinator has in hand arrives after its successor has left, and no record explains the member. The test sends that join itself.

**Fix.** The record stays for an hour after the leave. The shard describes the group every 20 s, and leaves again if Baton is its member.

**Rivals.** A short session that is lengthened once the term is proven needs Kafka to take a rejoin's timeout, which 2.8 does not (`updateMember`).
Removing every `baton-fence` that has no record would also remove those of another realm.

**Tests.** The last three of `FrontedGroupsIT`, and `SourceGateTest.aJoinThatComesAfterTheLeaveIsUndoneAndTheRecordGoesInTheEnd` with the three before it.
