# The journal

Each entry is one design decision: the problem, the options with their numbers, the wrong guesses, and the choice. An entry describes the code as it was then.
[The architecture](../docs/architecture.md) describes it now.

## Replication and state

- [One replication mechanism](legs-not-a-raft-library.md): fixed members and a seal, in place of a Raft library.
- [A restarted node is a new voter](old-disks.md): why a restored disk cannot undo an acknowledgement.
- [A first leader beside an elected one](first-leader-beside-an-elected-one.md): two leaders, found by one seed in 100,000.
- [What control keeps](control-state.md): intent only, and no second copy of anything.
- [Links that reset](links-and-resets.md): how an idle partition costs no timer.
- [The peer transport](peer-transport.md): hearing soon, over TCP, that a peer has died or come back.
- [A thousand nodes](a-thousand-nodes.md): resting links, and what real machines found.
- [A tree of relays](a-tree-of-relays.md): feeding the catalog to every node.
- [Scheduled messages in lanes](schedule-lanes.md): pending payloads are stored and copied like records.

## Producers and consumers

- [Deduplicate in the fold](deduplicate-in-the-fold.md): no speculative producer table, and batches that overtake are parked.
- [Forgetting producers](forgetting-producers.md): bounding the table without storing a retry twice.
- [Offsets live in the data partition](commits-in-the-partition.md): so that they move at its seal.
- [Kafka's coordinator classes](group-coordinator.md): running them on one thread and our log.
- [Late commits](late-commits.md): fencing a commit that is read after its client has left.
- [Late leaves](late-leaves.md): a KIP-848 leave that arrives after its member is back.

## Moves and upgrades

- [Holding, forwarding and shedding clients](shedding-clients.md): how each library is sent to a new node.
- [Stock clients, library by library](stock-clients.md): the timing of each, and a run of the client test.
- [Forwarding or redirecting](forward-or-redirect.md): the same choice, measured on real nodes.
- [Draining by proxy](proxy-or-source.md): who serves history that the target has yet to copy.
- [Proof and gates](proof-and-gates.md): a move's report is written at the seal.
- [Standbys and waves](standbys-and-waves.md): holding a release, and undoing one wave.
- [The signpost](signpost.md): keeping old addresses alive, and the clients that hold up retirement.
- [Upgrading in place](upgrade-in-place.md): who drains a node, and where the feature level lives.
- [Where a move's second went](waits-in-a-move.md): the causes of the worst waits.
- [Busy loops and cold targets](busy-loops-and-cold-targets.md): waits from loops that wake too often, and from fresh JVMs.
- [The history copy](copy-rate.md): where its time goes.

## Faults

- [Slow nodes](slow-nodes.md): finding a node that runs but makes others wait, and working round it.
- [Silent nodes](silent-nodes.md): freeing the clients of a frozen node.
- [Heirs and drains](heirs-and-drains.md): placement, and the waits of restarts and moves on real machines.
- [Admission on an overloaded node](admission.md): bounding the work that clients hand to the protocol loop.
- [Retry storms](retry-storms.md): waits while thousands of producers reconnect at once.
- [Full disks](full-disks.md): refusing records while a reserve is left.
- [Recovering in place](recovery-in-place.md): going on behind a gap after most disks are lost.

## Storage

- [Two store formats](store-formats.md): `segments` and `packs` on one shared logic.
- [Checkpoints are journal records](checkpoints-in-the-journal.md): no file for each partition.
- [Torn or damaged](torn-or-damaged.md): telling the two apart in the journal.
- [Back-pressure from the store](store-back-pressure.md): pacing a copy without holding up live writes.
- [The store's buffer and syncs](store-buffer-and-syncs.md): native slabs, and far fewer fsyncs.

## Speed

- [The baseline](baseline.md): the first commit that did the whole job.
- [Libraries on the hot path](libraries-on-the-hot-path.md): Netty, Kafka's classes and one shared journal, from prototypes.
- [Clients' sockets](client-sockets.md): leaving Netty's channels on the Kafka port, socket options, and the tail of a write's wait.
- [One protocol loop](one-protocol-loop.md): what a second thread would cost.
- [Cache misses](cache-misses.md): why the protocol loop's profile was flat.
- [A record is encoded once](encode-once.md): pooled bytes through the log, the journal and the links.
- [What did not make the protocol loop faster](waiting-for-memory.md): what was tried after that, and dropped.
- [The data path, measured](the-data-path-measured.md): its roofline, and what each setting gained.
- [The Kafka layer on the client loops](the-mirror.md): the mirror, a leaner log, and the collapse under overload.
- [Figures of the first release](figures-of-the-first-release.md): moves, failures and Kafka, as measured at 0.1.0.
- [Large runs of the first release](large-runs-of-the-first-release.md): 150 and 1,000 nodes on real machines.
- [Wide realms, simulated](wide-realms-simulated.md): traffic and times with 1,000 nodes or 100,000 partitions, at 0.1.0.
- [Northwind's counts, at four rates](northwind.md): why 150 nodes carried less than ten times what 15 did.
- [Big batches](big-batches.md): written twice, copied less.
- [Training and memory](training-and-memory.md): starting a JVM warm, and what a node's heap holds.
- [Figures of single parts](figures-of-single-parts.md): the runs behind the sizing advice, and timings of storage, admin jobs and clients.

## Security and monitoring

- [TLS and operators](tls-and-operators.md): which TLS engine, and how operators are known.
- [Revocation](revocation.md): one wrapper for authorization, and the lease.
- [What monitoring may cost](metrics.md): measuring without slowing the loop.

## Testing

- [The simulator](simulator.md): running the production code under seeded faults.
- [Light clients](light-clients.md): 40,000 producers without 40,000 stock clients.
- [What light clients cost](cost-of-light-clients.md): their first profile.
- [A cheaper light load](a-cheaper-light-load.md): keeping the bench from being the limit.

## Bugs

Each has who found it, how it showed, its cause, the fix with its cost, and the test. [The known issues](../README.md#known-issues) are those that are open.
[What the fixes cost](cost-of-correctness.md) was also measured for all of them together.

- [The journal passed its planned size on a small disk](bug-H11.md)
- [A kafka-python member could hang in its login](bug-H9-kafka-python-hangs-in-login.md)
- [A commit that fell to 0 was the bench's own](bug-W1-is-true-out-of-range.md)
- [A batch that went wrong on its way to a disk was served](bug-W10-damaged-batch-served.md)
- [After a recovery, an offset may hold another record](bug-W12-recover.md)
- [After a recovery, the retry of a batch from the store was stored again](bug-W12-store-retry-twice.md)
- [Abandon gave lost offsets to new records](bug-W13-abandon-skips.md)
- [A cluster that was restored from backups served its old state](bug-W14-restored-cluster-serves-old-state.md)
- [A librdkafka `assign` consumer rewound its own offset after a failover](bug-W3-assign-repeat-rewinds.md)
- [A direct batch overtook forwarded ones when the old leader paused](bug-W5-pause-reorders.md)
- [A drain made kafkajs report success for dropped messages](bug-W6-kafkajs-drain.md)
- [Stopping a node fails the sends of idempotent Sarama 1.45](bug-W7-sarama-stop.md)
- [Other records under a used sequence were acknowledged and dropped](bug-W8-other-records-dropped.md)
- [`abandon` of a third cluster and a held move waited for each other](bug-abandon-and-held-move-wait-for-each-other.md)
- [Through a blank survivor, `abandon` said that there was no such cluster](bug-abandon-by-blank-node-denies-cluster.md)
- [Abandoning a third cluster ended the hold of another move](bug-abandon-ends-other-hold.md)
- [After abandon, a disk that turned up served records that were given up](bug-abandon-found-disk-splits.md)
- [`abandon` left out topics that the asked survivor had missed](bug-abandon-list-omits-later-topics.md)
- [`abandon` took a cluster that was only cut off for lost](bug-abandon-of-a-cut-off-cluster.md)
- [`abandon` restarted lost partitions on a cluster that a move had emptied](bug-abandon-picks-emptied-cluster.md)
- [`abandon` was left to a node of the earlier release](bug-abandon-refers-to-earlier-build.md)
- [Abandon started a partition at offsets that a recovery had given out](bug-abandon-reuses-recovered-offsets.md)
- [`abandon` took a blank node's empty replica for a copy](bug-abandon-takes-blank-for-copy.md)
- [`abandon` waited for a move that was waiting for it](bug-abandon-waits-for-move-that-waits.md)
- [A commit that waited at a paused node's port rewound a newer one](bug-accept-queue-commit-rewinds.md)
- [An acknowledged config came back after it was undone](bug-acknowledged-config-comes-back.md)
- [A move dropped writes that ask for no acknowledgement](bug-acks0-lost-after-close.md)
- [ACLs within the limits filled the catalog, and no node started again](bug-acl-hosts-fill-catalog.md)
- [Adding an ACL closed the user's connections](bug-added-acl-closes-connection.md)
- [An admin change could halt a healthy node](bug-admin-change-halts-node.md)
- [After a move, aiokafka was told an end that was a minute old](bug-aiokafka-gets-stale-end.md)
- [Plain aiokafka was taken for an old Sarama, and lost messages when its node stopped](bug-aiokafka-taken-for-sarama.md)
- [After a move, `assign` consumers kept new librdkafka producers waiting for 14 s](bug-assign-consumers-turn-namesakes-away.md)
- [A relay kept an assignment for ever](bug-assignment-never-withdrawn.md)
- [A member's assignors were not counted](bug-assignors-uncounted.md)
- [Consumers that read a backlog killed every node](bug-backlog-readers-kill-cluster.md)
- [Consumers with a backlog killed the source of a move](bug-backlog-readers-kill-source.md)
- [A bad journal stopped writes on a disk that had room](bug-bad-journal-refuses-writes.md)
- [All budgets together exceeded a heap of 128 MiB](bug-budgets-exceed-tiny-heap.md)
- [A retry in a fuller request was called too large, and stored twice](bug-bundled-retry-too-large-doubles.md)
- [Steady creation of topics starved `decommission` and `retire`](bug-busy-catalog-starves-removal.md)
- [`upgrade cancel` after a takeover undrained a node that was about to be restarted](bug-cancel-after-takeover-undrains.md)
- [`move cancel` sent new topics to the cluster that everything had left](bug-cancel-sends-new-topics-to-left-cluster.md)
- [`upgrade cancel` undrained a node that was about to be restarted](bug-cancel-undrains-restarting-node.md)
- [The catalog could move before the partitions of a busy source](bug-catalog-moves-too-early.md)
- [Fetches with small limits read whole batches without bound](bug-catch-up-fetches-fill-heap.md)
- [Certificate checks skipped the admin host](bug-certificate-without-admin-host.md)
- [A deposed leader held its clients for as long as a cut lasted](bug-clients-stuck-on-deposed-leader.md)
- [A clock that was ahead stopped a regular expression from matching new topics](bug-clock-ahead-freezes-regex.md)
- [A clock that was ahead stopped retention](bug-clock-ahead-stops-retention.md)
- [One clock that was far behind refused valid scheduled messages](bug-clock-behind-refuses-scheduled.md)
- [Different names with equal hashes counted as repeats](bug-colliding-names-close-connection.md)
- [Of two `move limit` commands at once, one was acknowledged and lost](bug-concurrent-limits-lost.md)
- [One congested source slowed a whole move to a tenth](bug-congested-source-slows-move.md)
- [Offsets that were copied with their leader epochs were refused, or stopped a Java group](bug-copied-offsets-refused.md)
- [A move with `--copy-first` waited for broken links](bug-copy-first-waits-for-links.md)
- [A crash at a first start could look like a restore](bug-crash-taken-for-restore.md)
- [Nodes that were all short of CPU made a move worse](bug-crowded-nodes-judge-each-other.md)
- [With logins on, a cluster that was cut from the catalog stopped after 30 s](bug-cut-cluster-loses-lease.md)
- [A cut-off node served a deleted topic as its successor](bug-cut-node-serves-deleted-topic.md)
- [A partition without a quorum slowed its node's healthy partitions](bug-dead-partition-stalls-node.md)
- [With TLS, a decommissioned node made new Java clients fail for good](bug-decommission-breaks-tls-clients.md)
- [Nodes were decommissioned by routes that were out of date](bug-decommission-by-stale-routes.md)
- [`decommission` counted the topics of other clusters](bug-decommission-counts-other-cluster.md)
- [A waiting `decommission` overrode another operator's `undrain`](bug-decommission-overrides-undrain.md)
- [`decommission` left "denied" in the record of an earlier release](bug-decommission-recorded-as-denied.md)
- [decommission took a held source below a topic's replicas](bug-decommission-thins-held-standbys.md)
- [A node with an old catalog said that a deleted topic already exists](bug-deleted-topic-already-exists.md)
- [A few descriptions at once filled the coordinators' heaps](bug-describe-groups-kills-coordinators.md)
- [A move reordered producers that were 35 ms away](bug-distant-producers-reorder.md)
- [A move just after a group's last KIP-848 member left gave its partitions no owner](bug-downgrade-then-move-orphans-partitions.md)
- [Two drained members held up a decommission, though other nodes were free](bug-drained-members-hold-decommission.md)
- [Scheduled messages that fell due together killed every node](bug-due-together-fills-heap.md)
- [The command line let an earlier release recover or abandon](bug-earlier-release-asked-to-recover.md)
- [An earlier release recovered the catalog, and forgotten partitions started at offset 0](bug-earlier-release-leaps-catalog.md)
- [A group whose offsets had been deleted was never swept](bug-emptied-group-never-swept.md)
- [An OffsetFetch with an epoch but no member logged an error](bug-epoch-without-member-logs-error.md)
- [Errors and long waits that planned steps still cause](bug-errors-in-planned-steps.md)
- [An evicted KIP-848 member's commit rewound its successor's](bug-evicted-member-rewinds-commit.md)
- [A user's text in an exception could start a line of the log](bug-exception-forges-log-line.md)
- [A failed fsync during a start exited with 1](bug-failed-fsync-at-start-exits-1.md)
- [A restart trusted pages that had never reached the disk](bug-failed-writeback-then-restart.md)
- [One large message killed the leader when many consumers waited for it](bug-fanout-heap.md)
- [A Fetch answer passed its limit though no batch did](bug-fetch-over-max-bytes.md)
- [A planned move stalls librdkafka without idempotence that has few requests in flight](bug-few-in-flight-stall-in-move.md)
- [A forced refresh made idempotent librdkafka store records twice](bug-forced-refresh-doubles-librdkafka.md)
- [A forgotten kafkajs producer never wrote again](bug-forgotten-producer-fails.md)
- [A forgotten producer's new scheduled message failed](bug-forgotten-producer-scheduled-fails.md)
- [A forgotten producer's retry was stored twice](bug-forgotten-retry-stored-twice.md)
- [A topic that `recover` had forgotten started again at offset 0](bug-forgotten-topic-reuses-offsets.md)
- [A lease could be renewed by a partition that had left the cluster](bug-forwarded-check-renews-lease.md)
- [A lost disk that turned up made every write need all replicas](bug-found-disk-stops-writes.md)
- [franz-go without acknowledgements stayed on a drained node, and lost messages when it stopped](bug-franz-go-without-acks-stays.md)
- [A full leader kept a new disk empty](bug-full-leader-blocks-refill.md)
- [A partition at its limits killed small nodes at each checkpoint](bug-full-partition-kills-checkpoint.md)
- [A viewer's glob froze or halted nodes](bug-glob-freezes-node.md)
- [Members took the heap long before their budget refused one](bug-group-budget-undercounts.md)
- [A halting upgrade killed its restart command](bug-halt-kills-restart-command.md)
- [One Heartbeat halted its coordinator](bug-heartbeat-halts-coordinator.md)
- [A change that the network held back undid later ones](bug-held-back-change.md)
- [A frozen machine woke, and carried out admin requests that had timed out](bug-frozen-machine-applies-given-up-request.md)
- [Partitions that were created during a hold had no standbys](bug-hold-misses-new-partitions.md)
- [A topic that was created during a later wave of a hold had no standbys](bug-hold-misses-topic-of-partial-wave.md)
- [An admin client that hung up could halt its node](bug-hung-up-admin-client-halts-node.md)
- [A repeated init founded a second realm](bug-init-founds-second-realm.md)
- [After `retire`, a kept Java 4.0 or 4.1 admin client's `listOffsets` hung for 60 s](bug-java-40-admin-lost-after-retire.md)
- [A Java admin client that purged records was never sent on in a move](bug-java-41-delete-records-stranded.md)
- [Three gaps in how a node copes without the catalog](bug-joining-gaps-in-a-cut.md)
- [kafka-go reported "Rebalance In Progress" in planned steps](bug-kafka-go-sync-refused.md)
- [A drain gave up on kafka-python 2.0.2 before it had followed](bug-kafka-python-202-never-sent-on.md)
- [A kafkajs retry rewound a committed offset](bug-kafkajs-retry-rewinds-commit.md)
- [kafkajs dropped a seek back just after it had had to rejoin](bug-kafkajs-seek-dropped.md)
- [A broker left out of Metadata broke idempotent kafkajs](bug-kafkajs-unlisted-broker-fails-sends.md)
- [A follower that kept stalling killed both healthy nodes](bug-lagging-follower-kills-majority.md)
- [One very large batch stopped all but the smallest writes of its node](bug-large-batch-starves.md)
- [Large batches ran through a small disk's reserve](bug-large-batches-overrun-reserve.md)
- [Produce requests of 98 MB killed nodes with small heaps](bug-large-produce-fills-heap.md)
- [One large record on a slow link made healthy nodes call each other down](bug-large-record-flaps-links-for-ever.md)
- [After one large record, a link's queue took a hundred times its size](bug-large-record-inflates-link-buffers.md)
- [Records of 16 MB, or two requests of 31 MB, filled a small heap](bug-largest-batches-fill-heap.md)
- [Reading the largest batches leaked native memory](bug-largest-batches-leak-native-memory.md)
- [The only holder of a history was called safe to stop](bug-last-copy-called-safe.md)
- [Deleting the only operator's line revoked nothing](bug-last-operator-not-revoked.md)
- [A node that woke from a pause brought back a deleted ACL and a replaced password](bug-late-acl-undoes-revocation.md)
- [A node that woke from a pause undid `move back`](bug-late-admin-request.md)
- [A commit that its client had given up brought a deleted group back](bug-late-commit-undoes-group-deletion.md)
- [An abandoned DeleteRecords trimmed a topic that was created since](bug-late-delete-records-hits-new-topic.md)
- [An abandoned heartbeat took its member's assignment](bug-late-heartbeat-swallows-assignment.md)
- [A join that had waited at a paused node gave librdkafka an error](bug-late-join-displaces-live-one.md)
- [A node that woke from a pause deleted a recreated topic](bug-late-topic-deletion.md)
- [A creation that was held up for a whole decommission seated its topic on the removed nodes](bug-late-topic-on-removed-nodes.md)
- [`user add` garbled a password that was not UTF-8](bug-latin1-password-mangled.md)
- [A batch that went wrong in one node was stored by all](bug-leader-damage-spreads.md)
- [A node that was short of CPU reordered plain batches in a move](bug-leaderless-partition-reorders.md)
- [A leap ran ahead of the clock, and the next resumed below it](bug-leap-ahead-of-the-clock.md)
- [After `retire`, a librdkafka admin client's `list_offsets` failed on and on](bug-librdkafka-admin-lost-after-retire.md)
- [After a move, a librdkafka admin client's resets were applied and reported as failed](bug-librdkafka-admin-resets-refused.md)
- [An asynchronous commit of librdkafka failed with `_WAIT_COORD` in a move](bug-librdkafka-commit-waits-once.md)
- [A target that kept the source's name became part of it](bug-linked-cluster-merges-by-name.md)
- [A listing of groups was short when a node came back in the middle of it](bug-listing-short-as-node-returns.md)
- [With one link down, a listing of groups was silently short](bug-listing-silently-short.md)
- [`--local` asked only one side of a cut](bug-local-asks-one-side-of-a-cut.md)
- [A kept admin client's resets and deletions were all refused](bug-long-lived-admin-refused.md)
- [Lowering `max.message.bytes`, as `move plan` advised, let stored scheduled messages kill the target](bug-lowered-limit-move-kills-target.md)
- [Lowering `max.message.bytes` stored a retried batch twice](bug-lowered-max-bytes-doubles-retry.md)
- [A record with millions of headers killed the node that parsed it](bug-many-headers-kill-node.md)
- [After 25 recoveries, a second restore of one backup used offsets again](bug-many-leaps-ignore-the-clock.md)
- [The highest timestamp was wrong after DeleteRecords into a batch](bug-max-timestamp-after-delete.md)
- [What a review suspected of memory and of clients' input](bug-memory-and-input-by-reading.md)
- [Thousands of clients that asked a new leader for Metadata filled its heap](bug-metadata-storm-kills-new-leader.md)
- [Metadata that had awaited a quorum could wait for room without end](bug-answer-awaits-room-for-ever.md)
- [A healthy member never counted as in sync again](bug-min-isr-never-rejoins.md)
- [A valid `min.insync.replicas` was refused while one node restarted](bug-min-isr-refused-in-restart.md)
- [With `min.insync.replicas=3`, one slow member held up every write](bug-min-isr-slow-member.md)
- [A node that was safe to stop took all writes of `min.insync.replicas=3` topics with it](bug-min-isr-upgrade-stalls.md)
- [A missing segment halted the node](bug-missing-segment-halts.md)
- [A mistyped `cluster` barred a node id](bug-mistyped-cluster-bars-node-id.md)
- [`abandon` listed a gap that a survivor of the last release did not leave](bug-mixed-abandon-leaves-no-gap.md)
- [A planned move failed franz-go's synchronous commit](bug-mixed-commit-refusal-fails-franz-go.md)
- [A decommission could wait for good under a controller of the previous release](bug-mixed-decommission-waits-for-ever.md)
- [In a realm of mixed builds, a later `recover` gave lost offsets to new records](bug-mixed-recover-reuses-offsets.md)
- [Under a leader of an earlier release, a stored retry was called too large](bug-mixed-too-large-for-stored-retry.md)
- [After a quick move back, nodes turned producers away](bug-move-back-shuts-out-producer.md)
- [A move to a small cluster stopped writes, and `status` called nothing unavailable](bug-move-below-min-isr-called-available.md)
- [A planned move fenced a restarted static member](bug-move-fences-static-member.md)
- [A planned move made a group forget its members' other assignors](bug-move-forgets-assignors.md)
- [A move could kill a target with smaller heaps, or make it refuse batches](bug-move-kills-smaller-target.md)
- [A planned move in mid-rebalance cost cooperative members their partitions](bug-move-loses-cooperative-partitions.md)
- [Partitions were seated on nodes that had been called safe to stop](bug-move-seats-drained-nodes.md)
- [A move made Sarama and kafkajs groups skip messages on partitions with no commit](bug-move-skips-uncommitted-partitions.md)
- [Java members that closed during a planned move lost their leave](bug-move-swallows-leave.md)
- [`move wait` failed after `abandon`, if a start had been refused before it](bug-move-wait-fails-after-abandon.md)
- [The new command could not slow or undo a move through nodes of 0.1.0](bug-new-command-cannot-steer-old-nodes.md)
- [A node with an empty disk killed the nodes that filled it](bug-new-disk-kills-its-teachers.md)
- [A node that was added during a cut never served, yet led partitions](bug-node-added-in-cut-never-serves.md)
- [A node's own stall closed clients as too slow](bug-node-stall-closes-large-request.md)
- [Deleting offsets failed in a planned move](bug-offset-delete-fails-in-move.md)
- [One OffsetFetch filled its coordinator's heap](bug-offset-fetch-fills-heap.md)
- [Look-ups by time killed every node](bug-offsets-for-times-fills-heap.md)
- [With one link down in mid-upgrade, leaders changed without end](bug-old-controller-hands-leads-back.md)
- [A repeated commit rewound the offset once its member's epoch had risen](bug-old-epoch-commit-rewinds.md)
- [PLAIN took the old password after a new one was set](bug-old-password-works-with-plain.md)
- [A store outlived its journal, and was believed](bug-old-records-in-new-topic.md)
- [One connection held a node's room for as long as it liked](bug-one-client-holds-room.md)
- [One dead node in a target of five hung a move](bug-one-dead-target-node-hangs-move.md)
- [One member that stayed behind put healthy ones out of sync](bug-one-laggard-puts-others-out-of-sync.md)
- [With one link to the controller down, a topic could not be deleted](bug-one-link-blocks-deletion.md)
- [One cut link hid a node's clients from `retire`](bug-one-link-hides-clients-from-retire.md)
- [With one link to the controller down, a restarted node never served](bug-one-link-keeps-restarted-node-out.md)
- [With logins on, one broken link stopped a node's partitions](bug-one-link-lapses-leader.md)
- [With one link down, `status` misjudged topics that need all their members](bug-one-link-misjudges-min-isr.md)
- [With one link down, the node between its ends was called safe to stop](bug-one-link-safe-to-stop.md)
- [One broken link stopped a move](bug-one-link-stops-move.md)
- [With one link down, a node kept consumers whose coordinator it could not reach](bug-one-link-strands-groups.md)
- [Records stayed for ever after a bad journal](bug-orphans-after-bad-journal.md)
- [Two oversized records stalled idempotent librdkafka for 10 s](bug-oversize-records-stall-producer.md)
- [No check read a pack's directory](bug-pack-directory-never-checked.md)
- [Deleting a small topic freed nothing on a full disk](bug-packs-delete-frees-nothing.md)
- [A full `packs` disk stopped freeing room just before writes could resume](bug-packs-stop-short-of-room.md)
- [Creating partitions filled the heap](bug-partitions-fill-heap.md)
- [Deleting a credential gave PLAIN the replaced password back](bug-password-comes-back-to-plain.md)
- [A scheduled batch whose time was past got an offset](bug-past-batch-gets-offset.md)
- [Relaying records that were once scheduled reordered them](bug-past-header-reorders.md)
- [One paused client stopped all larger requests on its node](bug-paused-client-holds-request-room.md)
- [A planned move doubled the messages of a paused kafka-python producer](bug-paused-kafka-python-doubles-in-move.md)
- [A paused member with no commit skipped records in a drain](bug-paused-member-skips.md)
- [A paused member skipped records if one node was removed and another drained within a minute](bug-paused-member-skips-after-planned-stop.md)
- [A kafkajs member that resumed minutes after a move skipped all that had come in its pause](bug-late-resume-skips-after-move.md)
- [A recovery from old backups made the running cluster delete everything](bug-recovery-overrules-forgotten-nodes.md)
- [A Java producer whose only leader fell silent just after its start never found the next](bug-young-java-producer-loops-on-paused-leader.md)
- [A paused move halted an upgrade of its target](bug-paused-move-halts-upgrade.md)
- [Listing what abandon would do deleted the last copy](bug-plain-abandon-deletes-last-copy.md)
- [Listing what recover would do deleted the best copy](bug-plain-recover-deletes-last-copy.md)
- [Two pipelined group requests halted any node](bug-queued-group-request-halts-node.md)
- [A raised `min.insync.replicas` was acknowledged, and ignored by leaders cut from the catalog](bug-raised-min-isr-ignored-in-cut.md)
- [Records expired by a retention that had been raised](bug-raised-retention-ignored-in-cut.md)
- [Recover called a cluster whole that had no disk left](bug-recover-calls-dead-cluster-whole.md)
- [A recovery that was cut short listed nothing](bug-recover-cut-short-lists-nothing.md)
- [After `recover`, Java stored the batches around a scheduled one twice](bug-recover-doubles-batches-around-scheduled.md)
- [Recover told waiting consumers that they were out of range](bug-recover-gives-false-out-of-range.md)
- [Recover gave up records that every store still had](bug-recover-gives-up-whole-stores.md)
- [`recover` destroyed topics on a cluster that was linked after the backup](bug-recover-ignores-later-linked-cluster.md)
- [`recover` gave up records that stores with bad journals still had](bug-recover-ignores-set-aside-stores.md)
- [After `recover`, a running KIP-848 consumer stopped for good](bug-recover-kills-kip848-members.md)
- [A restored node left later topics out of the list of losses](bug-recover-list-omits-later-topics.md)
- [Recover did not list the scheduled messages that it gave up](bug-recover-omits-scheduled-losses.md)
- [Members differed after a recovery from bad journals](bug-recover-splits-after-bad-journals.md)
- [`recover` never reached the survivor behind blank nodes](bug-recover-starves-behind-blank-nodes.md)
- [After a recovery, an upgrade could not go back](bug-recovery-gap-halts-rollback.md)
- [A consumer skipped a recreated topic's records if the leader epochs were equal](bug-recreated-topic-equal-epochs.md)
- [The Go libraries could not commit in a topic that had once been recreated](bug-recreated-topic-refuses-go-commits.md)
- [A running consumer skipped the first records of a recreated topic](bug-recreated-topic-silently-skipped.md)
- [Creating a topic anew under a running Java group stopped the group for good](bug-recreated-topic-stalls-group.md)
- [A running librdkafka consumer stopped, or skipped, when its topic was created anew](bug-recreated-topic-stalls-librdkafka.md)
- [An old retry of a well-compressed batch killed each node that got it](bug-reencoded-retry-kills-nodes.md)
- [One regular expression halted one node after another](bug-regex-halts-every-node.md)
- [`recover` gave up the whole stores of a partition that had started with a leap](bug-regrown-partition-gives-up-stores.md)
- [A lost disk replaced the records of a partition that was added again](bug-regrown-partition-loses-records.md)
- [A partition that was added again shared its identity with a lost one](bug-regrown-partition-splits.md)
- [A restarted node released a hold while the target was down](bug-release-by-restarted-node.md)
- [A cluster linked after a restore could repeat producer ids](bug-relinked-cluster-repeats-producer-ids.md)
- [A decommissioned node that still ran held up recover, abandon and moves](bug-removed-node-blocks-recover.md)
- [A decommissioned node's old feature level held up `recover`](bug-removed-node-holds-recover-at-level-3.md)
- [A renewed node vouched for records that nobody had checked](bug-renewed-node-vouches-unchecked.md)
- [A repair was kept only in memory](bug-repair-undone-by-kill.md)
- [A repeated deletion called a credential gone while a cut-off cluster took it](bug-repeated-credential-deletion-says-gone.md)
- [Repeating a denial with `kafka-acls.sh` succeeded while a cut-off cluster ignored it](bug-repeated-deny-says-done.md)
- [A request that repeats one name froze a node for minutes](bug-repeated-names-freeze-node.md)
- [A join that named an assignor twice left its group unable to form](bug-repeated-protocol-stops-group.md)
- [Repeating `move start` undid `move limit`](bug-repeated-start-lifts-limit.md)
- [A replaced leader asked only one member what had become of its batches](bug-replaced-leader-asks-one-member.md)
- [A leader that was replaced in a stall made plain producers repeat batches](bug-replaced-leader-doubles-plain-batches.md)
- [Each start of a full standby ate its reserve](bug-replay-eats-the-reserve.md)
- [A restart forgot that a disk had been turned back](bug-restart-forgets-turned-back-disk.md)
- [A node that restarted in a cut expired records by its old config](bug-restarted-node-expires-by-old-config.md)
- [A restore after two recoveries lowered the leader epoch](bug-restore-lowers-leader-epoch.md)
- [A cluster that was once restored could not go back a release all at once](bug-restored-cluster-cannot-go-back.md)
- [Restored members voted before a witness had told them](bug-restored-members-vote-before-witness.md)
- [A resumed upgrade skipped a node that ran the old build](bug-resumed-upgrade-skips-node.md)
- [A resumed upgrade undrained a node that an operator had drained](bug-resumed-upgrade-undrains-node.md)
- [`retire` left a consumer behind that polls rarely](bug-retire-strands-rare-poller.md)
- [A cluster that was retired during a cut took a removed user for ever](bug-retired-in-cut-keeps-revoked-user.md)
- [`retire` called nodes of 0.1.0 signposts](bug-retired-old-build-is-no-signpost.md)
- [After `recover`, a retry doubled the unscheduled records of a batch](bug-retry-doubles-rest-of-scheduled-batch.md)
- [Plain batches changed places when a new leader stalled and its predecessor led again](bug-returning-leader-reorders.md)
- [Clients that asked for the same change at once were refused](bug-same-change-crowd-refused.md)
- [Folders that moved to machines from the same image were taken for backups](bug-same-image-move-taken-for-restore.md)
- [A refusal made Sarama 1.45 reorder messages](bug-sarama-145-refusal-reorders.md)
- [Idempotent Sarama 1.45 failed sends in a move if `Version` was set](bug-sarama-145-version-refused.md)
- [A backlog made Sarama exceed the size of a request](bug-sarama-burst-over-request-limit.md)
- [A drain makes a lagging Sarama member drop the offsets that it keeps elsewhere](bug-sarama-own-offsets-dropped.md)
- [Sarama was told an end below its commit, and read its partition again](bug-sarama-told-end-below-its-commit.md)
- [Damage to a scheduled message spread, and passed for intact](bug-scheduled-damage-spreads.md)
- [Scheduled messages filled a modest heap before their limit refused any](bug-scheduled-limit-ignores-heap.md)
- [Scheduled messages for one time changed places when a clock stepped back](bug-scheduled-order-after-clock-step.md)
- [A large scheduled zstd record stopped kafka-python consumers](bug-scheduled-zstd-stops-kafka-python.md)
- [A partition that is sealed as the clusters are cut apart waits out the cut](bug-seal-waits-out-a-cut.md)
- [Deleting `origin` made a folder that was ever restored a lost disk](bug-second-copy-loses-restore-id.md)
- [A second recovery from the same backup used the same offsets](bug-second-restore-reuses-offsets.md)
- [A true seek back was refused just after a change of coordinator](bug-seek-back-refused.md)
- [A drain took a member that had sought to the end back to its generation's start](bug-seek-to-end-replays.md)
- [Skipped sequences filled the heap](bug-sequence-gaps-fill-heap.md)
- [Broken links stopped a move where no source member reached every target](bug-several-links-stop-move.md)
- [A leader's short stall made librdkafka without idempotence store messages twice](bug-short-stall-doubles-plain-librdkafka.md)
- [A dead member stayed while its coordinator kept changing](bug-short-terms-keep-dead-members.md)
- [Behind two signposts, a denied host got in after a network fault](bug-signpost-chain-hides-address.md)
- [ACLs by host saw a signpost's address, and not its client's](bug-signpost-hides-address.md)
- [Signposts sent a recovery from backups in a circle](bug-signposts-block-recover-from-backup.md)
- [A source that gave no count hid its partitions from the check of the target's heaps](bug-silent-source-opens-heap-gate.md)
- [Three stalls that were listed as known, and have no fix](bug-slow-links-secure-moves-and-old-routes.md)
- [One slow node kept an upgrade by zones from ever stopping a zone](bug-slow-node-halts-upgrade-by-zones.md)
- [Another client's slow upload stalled writes in a move](bug-slow-upload-stalls-moved-writes.md)
- [Verdicts of slowness cascaded](bug-slow-verdicts-cascade.md)
- [A clock that was 100 s ahead expired records at once](bug-small-clock-error-expires.md)
- [A start on too small a heap set a damaged journal aside without saving its records](bug-small-heap-start-drops-salvage.md)
- [Large scheduled messages that fell due behind small ones killed one leader after another](bug-small-then-large-scheduled-kill-leaders.md)
- [A snapshot beside an emptied disk still made a quorum](bug-snapshot-and-blank-disk-lose-silently.md)
- [While the catalog's cluster was away, a node that came back stopped healthy partitions](bug-stale-catalog-in-a-cut.md)
- [A late retry of an ended epoch was stored again](bug-stale-epoch-retry-stored-twice.md)
- [A classic join with an old member id dropped an empty KIP-848 group from memory](bug-stale-join-drops-empty-group.md)
- [The timer of a rebalance that was long over evicted a group's members](bug-stale-rebalance-timer-evicts.md)
- [A new leader that stalled for 2 s reordered plain batches, with no error](bug-stalled-new-leader-reorders.md)
- [A node whose links timed out reordered and doubled plain batches](bug-stalled-node-reorders-plain-batches.md)
- [After `recover`, a producer's next batch got error 45](bug-stand-in-leaves-sequence-gap.md)
- [An overloaded move stored plain batches twice](bug-starved-node-doubles-plain-batches.md)
- [A static member with no rebalance timeout flooded the log](bug-static-member-floods-log.md)
- [A planned stop stored plain batches twice](bug-stop-drops-answers.md)
- [The retry of a stored batch was called not stored](bug-stored-retry-called-not-stored.md)
- [A node that already held more than its heap could carry did not start](bug-stored-state-exceeds-heap.md)
- [A retry storm in mid-move stalls writes for over 3 s](bug-storm-stalls-a-move.md)
- [The sweep could delete a group whose offsets were on partitions that it did not know](bug-sweep-misses-new-partitions.md)
- [A third recovery used lost offsets again](bug-third-recovery-reuses-offsets.md)
- [A look-up by time could search again for ever](bug-time-search-repeats-for-ever.md)
- [A record that was finally called too large was stored afterwards](bug-too-large-then-stored.md)
- [A large record on one node's slow link stalled all the partitions that it led](bug-trickling-leader-stalls-partitions.md)
- [A second process with a live node's id left the real node cut off](bug-twin-leaves-node-unreachable.md)
- [Two faults among three members stall a partition](bug-two-faults-stall-a-partition.md)
- [Changes of users and ACLs went unrecorded, and a viewer could load the disks](bug-unaudited-access-and-viewers-rate.md)
- [An unnamed plain producer held a drain for 6 minutes](bug-unnamed-producer-holds-drain.md)
- [A former leader that could not reach its successor froze its consumer](bug-unreachable-leader-frozen-fetch.md)
- [One partition out of reach stopped librdkafka consumers for good](bug-unreachable-partition-hangs-librdkafka.md)
- [One partition out of reach made an aiokafka member skip its backlog](bug-unreachable-partition-makes-aiokafka-skip.md)
- [A group with an odd id halted its coordinator at every sweep](bug-unwritable-group-halts-every-sweep.md)
- [A store of an earlier release stayed set aside for ever](bug-upgrade-bad-journal-fills-disk.md)
- [An upgrade forgot that a disk had been turned back](bug-upgrade-forgets-turned-back-disk.md)
- [An upgrade from 0.1.0 can fail one asynchronous commit](bug-upgrade-from-first-release-fails-a-commit.md)
- [Clocks that differ halted an upgrade](bug-upgrade-subtracts-wall-clocks.md)
- [In mid-upgrade, a time beyond 366 days was acknowledged](bug-upgrade-takes-time-beyond-limit.md)
- [`verify` did not read a journal that was checked just before](bug-verify-skips-journal.md)
- [`verify` waited for good on a damaged pack](bug-verify-waits-for-room.md)
- [A batch that waited in its leader was called not stored](bug-waiting-batch-called-not-stored.md)
- [A move that waited for a drained target held up a decommission on its source](bug-waiting-move-holds-decommission.md)
- [The close that woke kafka-python reordered its messages](bug-waking-close-reorders-kafka-python.md)
- [Look-ups of offsets failed after a planned move](bug-watermarks-refused-after-move.md)
- [A wide classic group reached the limit on groups](bug-wide-classic-group-refused.md)
- [Emptied source nodes counted as holders of a history](bug-wiped-source-counts-as-holder.md)
- [A witness forgot how far a restored disk had once been](bug-witness-forgets-furthest-position.md)
- [One wrong clock expired records, and delivered scheduled messages early](bug-wrong-clock-expires.md)
