# Fencing a Kafka as its client

## The problem

When Baton is [only a client of Kafka](adopting-as-a-client.md), applications are pointed at Baton one by one, and some will be forgotten.
A forgotten producer would write records that Baton never shows. A forgotten consumer would share a group with one on Baton, and each would undo the other's commits.
No election can stop them. A client has two tools: ACLs, and the coordinator's own checks.

## Writers

Kafka's ACLs, as the operator meant them, are the **original**. The catalog lists the closed topics, and each ACL that Baton has added or set aside.
All else is a pure function of that record and Kafka's ACLs (`AclChanges`), so a new envoy needs no memory.

| A right to write the topic | What Baton does |
|---|---|
| A grant to a named user: literal, prefixed or `*`; `WRITE` or `ALL` | It adds a denial of `WRITE` for that user and topic. The grant stays, with all its other topics and operations |
| A grant to `User:*` | A denial would hit Baton too. So it adds the grant's other operations, the same grant for Baton, and `WRITE` on each other topic that it covers. Then it deletes the grant |
| No ACL, and `allow.everyone.if.no.acl.found` | It grants Baton `WRITE`, and everyone the other operations. Any one ACL ends that default, so a grant of everything comes first and goes last |
| No authorizer, no right to alter ACLs, or a principal that is no user | Nothing. The topic counts as closed on the operator's word |

| Rule | Otherwise |
|---|---|
| W1. A change is in the catalog before it is sent to Kafka | After a crash, Baton takes its own denial for the operator's, or cannot restore a grant |
| W2. Baton's copy is of the original | The fence shuts out the applications that have come to Baton |
| W3. Nothing is deleted until every broker shows all additions | For a moment a reader, another topic's writer or Baton is refused, and a refused send fails for good |
| W4. A topic is closed once every running broker shows it so | A broker that lags takes a direct write after the cut |
| W5. Each round that changes Kafka first raises the record's version, if that is still the one it read | A deposed envoy closes what its successor has opened |
| W6. An entry outlives its ACL by a minute | A late request or an old listing shows a denial that the record no longer explains |
| W7. A grant that was set aside counts only as far as its stand-ins exist. `WRITE` goes with `DESCRIBE` | The operator cannot revoke it, and it comes back on leaving |
| W8. An ACL that a client creates or deletes through Baton is struck from the record | Kafka changes nothing, so a denial that equals the fence's does not bind, and a grant that was set aside is not revoked |
| W9. While the file says `allow.everyone.if.no.acl.found=true`, each poll asks Kafka about a name that no ACL covers. A refusal overrules the file | Baton and its stand-ins [allow what Kafka now refuses](bugs/acl-change-meets-the-fence.md) |

Crash stories, for a grant to `User:*`:

1. The envoy dies after the record, and before Kafka has heard. Kafka's ACLs are the original, less nothing. The next envoy finds the additions missing, and makes them.
2. It dies between the additions and the deletion. Everyone still has every right, and the topic does not count as closed.
3. It dies while opening, with the grant back and the stand-ins still there. The record still explains them, so they are deleted.
4. It is paused with a request in hand, which arrives after its successor has opened the topic. The record still has the entry, so Baton's copy ignores the ACL, and the next round deletes it.

## Groups

A group's shard decides, and keeps the group's side in its own log (`SourceGate`). To **hold** a group on Kafka is to be its only member, with the protocol type `baton` and a static id.
The join is also the test: Kafka refuses it, and disturbs nobody, while the group has members.

```text
on Kafka ──a join or commit──► TAKING ──held, offsets stored──► TAKEN ──Baton is left──► RETURNING
   ▲                              │ nobody asks any more                                     │
   └──────────────────────────────┴──────────────── leaves Kafka's group ◄── commits there ──┘
```

| Rule | Otherwise |
|---|---|
| G1. A shard takes no member or commit until the group is `TAKEN` | Members on both sides read the same partitions |
| G2. Offsets are read only once the group is held, and with no transaction pending | A commit that Kafka acknowledges afterwards is lost, so the offset falls |
| G3. `TAKING` is logged before the join, and the record says `ON_KAFKA` only after the leave | After a crash nobody knows of the membership, and Kafka's group is shut for half an hour |
| G4. `TAKEN` is logged once all offsets are stored, and nothing is imported afterwards | A client starts from no offset, or a second import lowers its commit |
| G5. Reading offsets takes no group. They are copied afresh for that answer | A lag monitor takes a group from applications that still run on Kafka |
| G6. `RETURNING` is logged, and commits under way are answered, before offsets are read for Kafka | Baton acknowledges a commit that Kafka never gets |
| G7. If Kafka's offsets have changed under Baton's hold, the status says so. Going back [merges them](bugs/leaving-undoes-a-rewind.md), and a rewind on Baton wins | The hold lapses unseen, and the way back lowers a commit or undoes a rewind |
| G8. A client's commit on Baton shows that the group is Baton's, whatever the shard's log says | After the loss of a shard's disks, Kafka's old offsets replace newer ones |
| G9. After a commit is read on one side, the partition's leader reads Kafka to its end. If the logs differ, the commit is lowered to where that may begin | The group [skips the records](bugs/commit-crosses-differing-logs.md) that the other side has at those offsets |
| G10. Baton's copy of an offset stays as it is once Kafka has deleted the topic | Kafka's deletion erases it, or a later topic of that name replaces it |
| G11. No topic is cut until every group on Kafka has been copied. That is repeated after 5 s, and erases nothing | A topic's deletion on Kafka [takes commits that Baton has never read](bugs/deletion-on-kafka-erases-commits.md) |
| G12. Groups are taken until `retire`, which lists them afresh. It and the release first have each shard copy its untaken groups again | A group that [comes after the release](bugs/group-comes-after-the-release.md) is lost, and one that Kafka has deleted comes back |
| G13. The record stays for an hour after the leave, and the shard describes the group on Kafka every 20 s | A late join shuts the group for 30 minutes, or [Kafka expires its offsets](bugs/fence-outlives-leaving.md) unseen |

Crash stories:

1. The coordinator dies after its join. Its successor finds `TAKING`. If a client asks, it joins under the same static id, which replaces the member with no empty moment. If none does, it leaves.
2. It dies with half of the offsets stored. Nothing was served, and the successor stores all again, under later tokens.
3. A deposed coordinator wakes and stores what it had read. Its tokens are of an earlier term, so no partition lets them replace a newer commit.
4. It dies after committing on Kafka, and before or after leaving. The successor finds `RETURNING`, which says whether Kafka has the offsets. If so it only leaves, since Kafka's consumers may have gone on.
5. Baton is cut off for longer than its session, and a forgotten consumer joins on Kafka. Baton goes on serving its own members, whose commits do not fall. The status names the group,
   and neither the release nor the way back completes until Baton holds it again.

A group that only assigns partitions has no members, so Kafka cannot tell Baton when the last has gone. It moves at its first commit on Baton, and Kafka then refuses the others' commits.

## Options

Only the first of each was built.

| Question | Choice | Rival, and why not |
|---|---|---|
| Named users' grants | Add a denial | Delete and split the grant. A new topic under its prefix would lack it for a moment, and an operator could not revoke a grant that is not there |
| The rest of a prefix for `User:*` | A grant for each topic, kept up to date | Prefixes can say "all but this name" exactly, but take 64 ACLs for each of its letters |
| The fence of a group | Membership | A denial of `READ` spreads slowly, needs an authorizer, and cannot tell whether the group is empty |
| Commits without members | The group moves | Forward them to Kafka until the release. One that lay at a paused node would lower the offset, and Kafka has no fence against that |
| The protocol type | `baton` | `consumer` with an assignor of its own. Kafka 4 would convert that group for a KIP-848 member, and let its offsets expire |
| A group that never had members, on leaving | On Kafka 4, turn it into a group of the consumer protocol. Before that, the status tells the operator to recreate it | Delete it and commit again. Nothing fences a late deletion, and it would take every offset |

## What is assumed of Kafka

Read in the source of 2.8.2, 3.6.2 and 4.4.0.

| Assumption | Where |
|---|---|
| A group with members refuses another protocol type before it changes anything, and an empty one takes any | `supportsProtocols`; in 4.4 also `throwIfClassicProtocolIsNotSupported` |
| A KIP-848 member cannot convert a group of another type | `validateOnlineUpgrade` |
| A group with members refuses a commit without one. **A transaction's passes**, hence G7 | `doCommitOffsets`, `validateOffsetCommit` |
| A static member's successor replaces it in place | `updateStaticMemberAndRebalance` |
| An empty group keeps its last protocol type, and the admin client describes only a consumer's. So Baton joins once more as a consumer, and leaves | `GroupMetadata`, `DescribeConsumerGroupsHandler` |
| Offsets do not expire while a group of another type has a member | `removeExpiredOffsets`, `offsetExpirationCondition` |
| A KIP-848 join replaces an empty classic group and keeps its offsets, which are then dated by their commits | 4.x only: `maybeDeleteEmptyClassicGroup`, `ConsumerGroup.offsetExpirationCondition` |
| A denial outranks a grant, and one of `WRITE` leaves `DESCRIBE` | `AclAuthorizer`, `StandardAuthorizerData` |
| Any ACL on a matching pattern ends `allow.everyone.if.no.acl.found` for that topic, whoever it names | The same |

## Tests

`AclFenceTest` has Kafka's own authorizer judge every ACL as it is applied, while envoys die and requests are lost. `SourceGateTest` fails a coordinator over at each step.
They passed 3,000 and 1,500 random stories. The patches `source-group-*` in `tools/sim/mutants` each leave a rule out, and fail a test.

    KAFKA_VERSION=3.6.2 scripts/test -Dbaton.adoption=true -Dit.test='ClientRunbookIT,Fronted*IT'

CI runs `ClientRunbookIT` on 2.8.2, which took 96 s on four cores. In the runs below, two tests at a time shared those cores, on a busy host. Each passed, and each figure is from one run.

| Test | 2.8.2 with ZooKeeper | 3.6.2 | 4.4.0 |
|---|---|---|---|
| Three applications are repointed in turn, cut, returned, cut and released. A direct producer holds its topic back, and is refused afterwards, as is a late member. A write's worst wait | 1.2 s | 1.6 s | 0.7 s |
| The bench, on Baton from its start, through the same steps. Its worst wait | 0.46 s | 0.50 s | 0.48 s |
| A leader of each side is killed after each step. The worst wait for a node, and for a broker | 0.8 s, 7.4 s | 1.7 s, 14 s | 1.6 s, 13 s |

These passed on all three too: retries on either side of a cut; a batch that is delayed past the seal; a direct write without ACLs; leaving after a hold, with 1,200 denials;
a lapse, and 200 groups without members; and topics without ACLs. KIP-848 members ran on 4.4.0.

## Wrong guesses

- **Waiting for the shard's log is a barrier for commits.** An entry's callback runs before the commits that waited for that entry. One was sent after the offsets had been read for Kafka, and was acknowledged.
  The first test of G6 passed even without the rule, which is how this was found. Commits are now refused before `RETURNING` is logged.
- **Only a group with members says `INCONSISTENT_GROUP_PROTOCOL`.** So does SyncGroup 5 without the protocol's name. No fake could have shown it.
- **Offsets make a group.** Kafka's classes must be told of it too, or it cannot be described or have an offset deleted.
- **A topic can be written once it is created.** A starting leader of 3.6 took a producer's later batch before its first, which failed one run before Baton had started.

## What is missing

- Baton cannot tell its own ACL from an equal one that the operator adds directly on Kafka while a topic is closed, or within a minute after. Kafka keeps a set, and a denial for one user and topic has only one form.
- A topic that is created under a prefix whose grant is set aside lacks its own for a round.
- A late join is undone only while the realm runs, and within an hour of the leave.
- Before Kafka 4, the operator must recreate a group that only assigns, after leaving.
- Only Java's consumers were run through a group's cut.
