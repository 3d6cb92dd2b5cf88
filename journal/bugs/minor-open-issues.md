# Minor open issues

These are open, but too rare or too small for [the known issues](../../docs/known-issues.md), or are given there without their details. Every open loss, duplicate or reordering of Baton's own is listed there.

## Stalls and errors

| When | What happens |
|---|---|
| A member lags because it is short of room, and another member of its partition dies | Writes [wait until it has caught up](../credit.md), which is up to 32 MiB for each partition. While it lags, new records have two copies. A [planned stop waits for it](stop-leaves-a-lagging-quorum.md), so an upgrade halts if it never catches up |
| A node restarts among 24,000 partitions | The realm [takes 40 to 47 s](../short-of-room-measured-again.md#the-other-rows) to be as before, though writes wait under 2 s |
| The load is more than the disks can take | Each node gets an even share, but its rate swings with each checkpoint, and the backlog [takes longer to clear](../credit.md) than the disks would need |
| A Java consumer stays 150 ms away, and needs over 430 kB a second from one node | It [falls behind](../using-a-long-link.md#what-misses), by 9 to 14 s. With a larger `receive.buffer.bytes`, it has waited 3 to 6 s |
| A move that copies first is paused | Its half-copied partitions are not balanced until it resumes |
| A leader changes during a hold | The standbys' lag is unknown for a few seconds, for all of that node's partitions |
| Several nodes that copy share one disk | Live writes' p99 [rises three to four times](../../docs/performance.md#history) |
| `move plan` is asked of full nodes, or of earlier releases | It does not try the target's CPUs, nor the link to nodes before 0.11.0. Its time for the handoffs is a model, which has said 3 s for 28 |
| Disks stay short through a move | It can copy more slowly than history grows, and then ends only with room or retention. A target that stays full holds the move until `--accept health` |
| Over a third of a cluster's nodes are always overloaded, and their writes wait over 1 s | An upgrade waits until the load falls. Drain and restart the nodes by hand |
| The cluster that holds the catalog has been off, and then hears no other cluster for a minute | The whole realm keeps its records [longer](clocks-set-while-down-expire-records.md) by that outage, for at most one more retention |
| A restarted node lacks a copy | `/readyz` gives 200 once that has waited a minute for nodes that are down, so check for under-replicated partitions too. It stays at 503 while the node has no room for the copy, or reaches no majority of its cluster |
| A move is paused | Scheduled messages that a target's member has lost are not repaired until it resumes |
| A consumer is far behind in batches of about 16 KB | It reads [a third more slowly](../big-batches.md) than before such batches were written once |
| Thousands of TLS clients dial a node at once | Each [waits its turn](tls-storm-admits-nobody.md): 27 s for 8,000 with an RSA-4096 key. On two crowded cores, connected clients waited 1.2 s |
| A Java producer sets `partitioner.rack.aware`, and has no `producer` in its client id | It is [at times told no racks](move-rebalances-rack-consumers.md), and then writes to other zones. Change the client id |
| Nodes are cut off in turn, each for 5 s | kafkajs has [waited 23 s](cut-off-node-names-itself-coordinator.md) for records, which was not traced |
| kafkajs, kafka-go or Sarama is made to rejoin | Consumers of its address, user and client id [get no records](../forced-rejoins.md#the-design-as-built) for 1 to 4 s, as a fetch names no group |
| A Java consumer polls rarely during a move | It can be taken for [stranded](../../docs/migration.md#stranded-clients), which holds up the move or `retire` until its next try. A short `metadata.max.age.ms` makes that likelier. One that polls less often than every 30 s can miss every try: use `--accept clients` |
| A classic Java consumer calls `unsubscribe` just as it must refresh its metadata, as after a handoff or `retire` | It [does not send its LeaveGroup](../stranded-clients.md#a-leavegroup-that-never-came) until its next call to a broker, on Kafka too. Until then or its session's end it stays a member, and resets of its group's offsets fail with `UNKNOWN_MEMBER_ID` |
| [All nodes are overloaded](../slow-nodes.md) | Commits and operators' calls queue behind the writes under way. Nodes that lose most of their CPU at one instant can be deposed, or hang up on their clients. A second slow node keeps its leaders until the first is well, and of two that are as slow neither is relieved. Failover after a dead disk or a partial cut can take 6 s |
| A node falls silent, and a client used its topics only there | It [waits for its own timeout](../../docs/clients.md#when-a-node-falls-silent) if that node runs 0.9.0, the client had just connected, or over 16 connections there share its id, user and host |
| A target lags, but not enough to be named slow | Each of its handoffs waits 3 s for it, which slows the move |
| A node that runs 0.10.0 is overloaded while the controller runs a later release | Nothing takes its leads, unless it is named slow |
| Thousands of producers reconnect at once | Their retries can take over 3 s to clear. One asynchronous commit got `COORDINATOR_LOAD_IN_PROGRESS`, and one trial of the bench failed. Neither was traced |
| A node's whole process pauses for over half a second, as in a long collection | It [loses its leaders](long-turn-loses-leaders.md), as if it had failed |
| A node freezes | A Java 4.4 client with asynchronous commits once [waited 30 s](../../docs/clients.md#when-a-node-falls-silent), which was not traced |
| A partition has [forgotten](../../docs/limits.md#a-realm) a transactional producer without KIP-890, or others with ids around its own. `recover` may cause that too | If its second batch overtakes its first, the first is refused, and the transaction must abort. Java 4.0 and later are not affected |
| A member is slow, and its topic has a raised `min.insync.replicas` | Writes wait for it, or get a retriable error, until [another node has its seat](slow-member-keeps-needed-seat.md). That needs a spare node |
| Thousands of connections begin to flood a node at once | A quiet client [waits once](../oldest-first.md), until each has had a turn |
| Clients cannot reach a move's target | They are forwarded, but [stall at each try, and a few are missed](../../docs/migration.md#stranded-clients) |
| A second member of a partition fails while [a drained one is down](drained-member-halves-tolerance.md) | The partition waits for one of them, unless an upgrade has [lent the seat](../../docs/operations.md#the-steps). SIGTERM to several nodes has only 25 s to prevent that |
| A partition is down while `recover` or `abandon` rebuilds a group shard | That shard's groups [cannot read or commit offsets](down-partition-holds-rebuilt-shard.md) until it is back |
| Disks are nearly full | New topics, standbys, `recover` and `abandon` place partitions by count, not bytes. [Small disks](../placing-by-bytes.md#on-small-real-disks) that were 75% full refused writes when a node was lost. So can a `packs` node for moments after a bad journal, with under twice its reserve free |
| Compaction has left a full member out, and it has no room for one cleaned chunk | Its disk [stays full](left-out-member-stays-full.md) until that chunk shrinks or expires. Give it room |
| A member whose disk is full has missed records, and its compacted partition gets another member | The handoff waits for room on that disk, and compaction for the handoff. `baton status` shows both |
| `DeleteRecords` come steadily to a `compact,delete` topic, and remove chunks sooner than a pass can clean them | They [take turns](deletions-starve-compaction.md), so a deletion can wait for half of its timeout, up to 15 s. A partition whose passes need longer is not compacted until they pause |
| What is left of a compacted batch compresses far worse than its producer managed | Past twice its size and the largest batch, it [stops that partition's compaction](lz4-batch-stops-compaction.md), which `baton status` shows. No client is known to write one |
| A realm has 100,000 partitions with records | `move plan` may take [too long to answer](../placing-by-bytes.md#what-it-costs) |
| A group member seeks back just after a new connection or a failed commit | The seek holds, but [its commit](../../docs/kafka-compatibility.md#seeking-back-just-after-a-change) waits for up to 10 s in Java, and is refused for 3 s in most others. Each further change of coordinator starts that wait again, so `commitSync` can time out. kafkajs stops if it has just repeated an old commit |
| A node joins, changes address or restarts while the catalog is out of reach | It [may serve no clients](joining-gaps-in-a-cut.md) until the catalog is back |
| No member of a partition reaches most of its new nodes | Writes go on, but its move waits, and `move status` names the links |
| librdkafka admin clients of one host and client id reset an offset on two connections | The older one can get `COORDINATOR_LOAD_IN_PROGRESS`, unless it has listed offsets or described groups |

## Memory and abuse

| When | What happens | What to do |
|---|---|---|
| A heap is under 128 MiB, and every kind of request comes at its largest at once | The node can run out of memory | Give it 256 MiB or more |
| A client opens many connections, keeps large joins waiting, fills a partition's producers or offsets, or sends names with [crafted hashes](repeated-names-freeze-node.md) | It takes time and room from others. [Quotas](../../docs/limits.md#quotas) limit rates, not what a client holds | Use ACLs |

## Adopting Kafka

| When | What happens | What to do |
|---|---|---|
| On Kafka 4.1 or 4.2, a KIP-848 member commits during cuts | The commit can [fail with a stale epoch](../adopting-releases.md) | Commit again |
| One partition of a topic cannot go back to Kafka | Writes to its others wait up to 1.5 s more, and 2.9 s have been measured. A large topic may pass 3 s | Start Kafka's brokers first |
| A classic group has over 4 MiB of members | It [holds up the release](large-group-loses-members.md), and `move status` names it | Stop some members meanwhile |
| Groups move | Asynchronous commits in flight fail in Java and kafka-python, as can one of kafka-go. librdkafka's admin client can crash if it lists offsets | Stop such lag monitors for the release |
| A transactional producer first writes after the cut | It is refused | Start it once Kafka is off |
| A cut meets Sarama before 1.50, or an idempotent producer that Kafka has forgotten and that reconnects | A send can fail. kafkajs, Sarama and kafka-go groups also rejoin, and wait up to 10 s | Send again |
| An admin client adds partitions in mid-wave, deletes records at `move back`, or creates a topic just after `retire` | In one run each of these calls failed, which was not traced | Repeat the call later |
| Too few of Kafka's replicas are up on the way back | The partition takes no writes | Start them |

## Libraries

| When | What happens | What to do |
|---|---|---|
| Transactional librdkafka aborts without a flush, just as a leader changes | Its abort can [hang](unflushed-abort-hangs-librdkafka.md) until the transaction has timed out | [Flush first](../../docs/clients.md#transactional-clients) |
| Java or librdkafka retries an old batch that [the log cannot confirm](../../docs/guarantees.md#3-a-retry-is-stored-at-most-once) | It reports success with offset -1. A client that poses as one of them and reuses sequences would lose records | Do not rely on a retry's offset |

A cut-off node serves reads for about 2 s, and Metadata can be old for a moment. When a group's coordinator changes, a listing of groups that takes over 2 s, or in Java 60 s, can lack it,
a listing of transactions may repeat an id, and a Java group member that closes just then keeps its partitions for its session.

## Impossible to fix

The journal shows [why](runs-that-look-alike.md) for those of recovery. Some could be decided by a witness at a third site, which Baton does not have.

| What happens | Why no node can prevent it | What to do |
|---|---|---|
| A cluster that is restored from snapshots, while no other node runs, uses offsets again, and [some consumers skip](../../docs/kafka-compatibility.md#leader-epochs) | Its disks are those of a cluster that lost power | [Mark the folders](../../docs/recovery.md#backups) as restored |
| A cluster that runs behind a cut, and that `abandon` is told is stopped, acknowledges writes that are lost | It cannot tell the cut from the loss of the other cluster, which it must outlive | Stop its nodes first |
| After `recover`, an offset at risk may hold a write that was never acknowledged. Groups go back to earlier commits, a scheduled message is delivered again, and deleted records come back | Only the lost disks knew | Check [what it lists](../../docs/recovery.md#if-most-disks-are-lost) |
| `recover`, `abandon` and unmarked snapshots can tear a transaction: some of its records or offsets stand, and others are lost or aborted | Only the lost disks had the rest, or its outcome | Check [every pipeline of the listed partitions](../../docs/recovery.md#transactions-after-a-loss), as not all ids are named. Mark restored folders |
| `recover` or `abandon` gives up old records among over 30 aborts, or among aborts from below level 10 or that no journal knows. A transaction that was open there is [hidden from `read_committed` consumers](write-off-hides-committed-transaction.md), even if it committed | Its marker may be among them | Read that range with `read_uncommitted`, which shows aborted records too |
| If all disks and most clocks go back to before a `recover` or `abandon`, the next `recover` can give out its offsets again | Nothing that is left knows of it | Set the clocks first |
| After `recover`, in a topic created since too, a retry by a producer other than Java can pass one of its first batches, which then gets `OUT_OF_ORDER_SEQUENCE_NUMBER` | A batch on its way looks like one that was acknowledged and lost | Restart producers, or allow one request in flight |
| A batch without idempotence can be [overtaken](../../docs/clients.md#order-without-idempotence) if it takes over 350 ms to reach the old leader, or that node leads again | It has no sequence number, and the new leader cannot wait for ever | Use idempotence |
| A partition that is sealed at the instant of a cut between the clusters waits it out | The source cannot know whether the target has heard of the seal | Mend the link |
| A revocation does not bind a cluster that is cut from the catalog, and is not acknowledged | That cluster cannot hear of it, and must serve through the cut | [`baton user block`](../../docs/security.md#the-lease) |
| While some nodes lack an admin client's listener, transactions are listed more than once, and their stand-ins describe no log folders | [Neither request says](stand-in-answers-as-itself.md) which node it is meant for | Use a listener that all nodes have |
| `init` founds a second realm if every seed has an empty disk and is cut from all other nodes | Nothing differs from a first start | Run it only once |

## The causes of the known issues

Many have a test that is marked `@ExpectedToFail`.

- [After kafkajs's setOffsets, a group read its other partitions again at each stop](kafkajs-set-offsets-rereads-all.md)
- [Over 16 restarts hid a fork](many-restarts-hide-a-fork.md)
- [After 25 recoveries, a second restore of one backup used offsets again](many-leaps-ignore-the-clock.md)
- [After `recover`, a retry doubled the unscheduled records of a batch](retry-doubles-rest-of-scheduled-batch.md)
- [A cut that reset connections lost and doubled kafkajs's messages](reset-taken-for-a-crash.md)
- [A batch at a node that leads again can be overtaken](returning-leader-is-overtaken.md)
- [After any restart of a cluster, a copied offset sent Java 4 back](old-restart-rewinds-foreign-epoch.md)
- [A plain batch with another producer's id shut that producer out](borrowed-id-fences-other-producer.md)
- [A slow member doubles plain writes under a raised `min.insync.replicas`](slow-member-doubles-strict-writes.md)
- [A burst that crossed a close was stored in reverse](burst-crosses-close.md)
- [Judging a large run](../judging-large-runs.md)
- [A planned move hung kafka-python's exactly-once producers](move-hangs-kafka-python-transaction.md)
- [One full disk stopped a table's compaction on all members](one-full-disk-stops-compaction.md)
- [A second process with a live node's id left the real node cut off](twin-leaves-node-unreachable.md)
- [A source that gave no count hid its partitions from the check of the target's heaps](silent-source-opens-heap-gate.md)
- [Lowering `max.message.bytes`, as `move plan` advised, let stored scheduled messages kill the target](lowered-limit-move-kills-target.md)
- [A move, a recovery or an abandonment silently lifted a user's block](move-and-recover-lift-block.md)
- [`baton audit` never listed what was done while the catalog had no quorum](audit-lacks-what-was-done-without-quorum.md)
- [What an adoption cannot prevent, as only Kafka answers](what-only-kafka-answers.md)
- [kafkajs dropped messages at an adoption's cut](kafkajs-drops-at-a-cut.md)
- [At its groups' cut, Kafka 3.9 can say that a group has no offset](kafka-39-tells-of-no-offset.md)
- [A retired Kafka's clients kept recreating a topic that was too large](placeholder-deletion-loops.md)
- [Baton went on allowing everything after Kafka had got an authorizer](allow-all-outlives-open-kafka.md)
- [A copy that broke after part of its topic was released blocked `retire` for good](partial-release-strands-broken-copy.md)
- [Deleting a held topic on Kafka erased its commits on Baton](deletion-on-kafka-erases-commits.md)
- [A group skipped records when its commit crossed to a log that differed](commit-crosses-differing-logs.md)
- [Changes of ACLs that met the fence were lost](acl-change-meets-the-fence.md)
- [A drain made kafkajs report success for dropped messages](W6-kafkajs-drain.md)
- [A change that the network held back undid later ones](held-back-change.md)
- [One refused record made idempotent librdkafka store others twice](refused-record-doubles-librdkafka.md)
- [After one send has timed out, Java can store the next batches twice](late-error-doubles-java.md)
- [Java's commit can overtake its own records](java-commit-overtakes-sends.md)
- [An aborted transaction's late write committed with the next one](aborted-write-joins-next-transaction.md)
- [An aborted transaction's offset committed with the next one](aborted-offset-joins-next-transaction.md)
