# Bugs

Each has who found it, how it showed, its cause, the fix with its cost, and the test. [The known issues](../../docs/known-issues.md) are those that are open, with [some minor ones](minor-open-issues.md).
[What the fixes cost](../cost-of-correctness.md) was also measured for all of them together.

- [A Fetch answer passed its limit though no batch did](fetch-over-max-bytes.md)
- [A Java admin client that purged records was never sent on in a move](java-41-delete-records-stranded.md)
- [A Java producer whose only leader fell silent just after its start never found the next](young-java-producer-loops-on-paused-leader.md)
- [A Kafka log that ended in an empty batch had a lower end after its cut](empty-batch-lowers-end.md)
- [A Kafka that was retired before the upgrade keeps deleted topics](retired-before-upgrade-keeps-old-topic.md)
- [A Kafka with a dynamic quorum passed the plan, and its move never ended](dynamic-quorum-cannot-be-adopted.md)
- [A SCRAM user on a plaintext Kafka closed Baton's clients](scram-user-closes-plain-adoption.md)
- [A `DeleteRecords` could be sent after its client had given up](given-up-deletion-waits-for-leader.md)
- [A `read_committed` consumer could not reach the end of a compacted partition](tombstone-before-open-transaction-hides-end.md)
- [A backlog made Sarama exceed the size of a request](sarama-burst-over-request-limit.md)
- [A bad journal stopped writes on a disk that had room](bad-journal-refuses-writes.md)
- [A batch at a node that leads again can be overtaken](returning-leader-is-overtaken.md)
- [A batch that Kafka deleted before its import was never answered, and blocked the cut](batch-deleted-on-kafka-blocks-cut.md)
- [A batch that waited in its leader was called not stored](waiting-batch-called-not-stored.md)
- [A batch that went wrong in one node was stored by all](leader-damage-spreads.md)
- [A batch that went wrong on its way to a disk was served](W10-damaged-batch-served.md)
- [A batch whose scheduled times were past was told no append time](past-batch-has-no-append-time.md)
- [A broker left out of Metadata broke idempotent kafkajs](kafkajs-unlisted-broker-fails-sends.md)
- [A buffer that had just been used was null](impossible-null-in-a-frame.md)
- [A burst among nodes that all lack packets was taken for a choked link](burst-taken-for-choked-link.md)
- [A burst that crossed a close was stored in reverse](burst-crosses-close.md)
- [A busy partition never moved onto slow disks](flapping-target-prevents-handoff.md)
- [A byte order mark hid the first setting of an adoption's file](adopt-file-bom-misreported.md)
- [A change of Kafka's leader during the copy revived a key](leader-change-in-copy-revives-key.md)
- [A change that the network held back undid later ones](held-back-change.md)
- [A classic join with an old member id dropped an empty KIP-848 group from memory](stale-join-drops-empty-group.md)
- [A client with no login could change an adopted Kafka's users and ACLs](unrestricted-manages-adopted-users.md)
- [A clock that was 100 s ahead expired records at once](small-clock-error-expires.md)
- [A clock that was ahead stopped a regular expression from matching new topics](clock-ahead-freezes-regex.md)
- [A clock that was ahead stopped retention](clock-ahead-stops-retention.md)
- [A cluster linked after a restore could repeat producer ids](relinked-cluster-repeats-producer-ids.md)
- [A cluster that was once restored could not go back a release all at once](restored-cluster-cannot-go-back.md)
- [A cluster that was restored from backups served its old state](W14-restored-cluster-serves-old-state.md)
- [A cluster that was retired during a cut took a removed user for ever](retired-in-cut-keeps-revoked-user.md)
- [A commit that fell to 0 was the bench's own](W1-is-true-out-of-range.md)
- [A commit that its client had given up brought a deleted group back](late-commit-undoes-group-deletion.md)
- [A commit that waited at a paused node's port rewound a newer one](accept-queue-commit-rewinds.md)
- [A committed transaction's offset was dropped, or stayed pending](committed-offset-silently-dropped.md)
- [A connection outlived its certificate](connection-outlives-certificate.md)
- [A consumer skipped a recreated topic's records if the leader epochs were equal](recreated-topic-equal-epochs.md)
- [A consumer without epochs skips in a recreated topic](epochless-consumer-skips-recreated-topic.md)
- [A copy that broke after part of its topic was released blocked `retire` for good](partial-release-strands-broken-copy.md)
- [A crash at a first start could look like a restore](crash-taken-for-restore.md)
- [A crashed producer's transaction suspended compaction until the disks were full](open-transaction-fills-disks-compacted.md)
- [A crashed producer's transaction suspended retention until the disks were full](open-transaction-fills-disks.md)
- [A creation that was held up for a whole decommission seated its topic on the removed nodes](late-topic-on-removed-nodes.md)
- [A cut of 3 s lost, doubled and reordered default producers' messages](short-cut-loses-and-doubles.md)
- [A cut that reset connections lost and doubled kafkajs's messages](reset-taken-for-a-crash.md)
- [A cut-off node served a deleted topic as its successor](cut-node-serves-deleted-topic.md)
- [A dead member stayed while its coordinator kept changing](short-terms-keep-dead-members.md)
- [A decommission could wait for good under a controller of the previous release](mixed-decommission-waits-for-ever.md)
- [A decommissioned node that still ran held up recover, abandon and moves](removed-node-blocks-recover.md)
- [A decommissioned node's old feature level held up `recover`](removed-node-holds-recover-at-level-3.md)
- [A deleted offset stayed pending, and its group could not start](deleted-offset-stays-pending.md)
- [A deposed leader held its clients for as long as a cut lasted](clients-stuck-on-deposed-leader.md)
- [A direct batch overtook forwarded ones when the old leader paused](W5-pause-reorders.md)
- [A drain gave up on kafka-python 2.0.2 before it had followed](kafka-python-202-never-sent-on.md)
- [A drain made kafkajs report success for dropped messages](W6-kafkajs-drain.md)
- [A drain makes a lagging Sarama member drop the offsets that it keeps elsewhere](sarama-own-offsets-dropped.md)
- [A drain took a member that had sought to the end back to its generation's start](seek-to-end-replays.md)
- [A failed AddPartitionsToTxn still opens a transaction](failed-add-opens-transaction.md)
- [A failed fsync during a start exited with 1](failed-fsync-at-start-exits-1.md)
- [A failover during a commit turned retention off](inherited-marker-stops-retention.md)
- [A fast clock admitted a message that is scheduled too far ahead](fast-clock-admits-far-schedule.md)
- [A fenced producer's write was stored and acknowledged](fenced-producers-write-is-acknowledged.md)
- [A few descriptions at once filled the coordinators' heaps](describe-groups-kills-coordinators.md)
- [A file backup that was slower than the journal restored nothing](busy-journal-outruns-backup.md)
- [A file with no login kept a demoted super user](plain-file-keeps-demoted-user.md)
- [A follower served records after their deletion was acknowledged](follower-serves-deleted-records.md)
- [A follower that kept stalling killed both healthy nodes](lagging-follower-kills-majority.md)
- [A follower's clock stamped records, and the stamp stuck](followers-clock-freezes-append-times.md)
- [A forced refresh made idempotent librdkafka store records twice](forced-refresh-doubles-librdkafka.md)
- [A forgotten kafkajs producer never wrote again](forgotten-producer-fails.md)
- [A forgotten producer's new scheduled message failed](forgotten-producer-scheduled-fails.md)
- [A forgotten producer's retry was stored twice](forgotten-retry-stored-twice.md)
- [A forgotten producer's stored batch was called too large](forgotten-retry-called-too-large.md)
- [A former leader that could not reach its successor froze its consumer](unreachable-leader-frozen-fetch.md)
- [A frozen machine woke, and carried out admin requests that had timed out](frozen-machine-applies-given-up-request.md)
- [A full `packs` disk stopped freeing room just before writes could resume](packs-stop-short-of-room.md)
- [A full leader kept a new disk empty](full-leader-blocks-refill.md)
- [A full member that compaction had left out stayed full, or gave up its copy](left-out-member-stays-full.md)
- [A full member that had missed no record made its partition renew without end](full-member-renews-for-ever.md)
- [A full segment that was cut short counted as a copy for up to a week](cut-segment-counts-as-a-copy.md)
- [A group skipped records when its commit crossed to a log that differed](commit-crosses-differing-logs.md)
- [A group that first committed on Kafka after the release was lost](group-comes-after-the-release.md)
- [A group whose offsets had been deleted was never swept](emptied-group-never-swept.md)
- [A group with an odd id halted its coordinator at every sweep](unwritable-group-halts-every-sweep.md)
- [A halting upgrade killed its restart command](halt-kills-restart-command.md)
- [A healthy member never counted as in sync again](min-isr-never-rejoins.md)
- [A hung read keeps its fetch after the lead has gone](hung-read-keeps-its-fetch.md)
- [A hung read stopped searches by time, copies and scheduled messages](hung-read-stops-searches-and-copies.md)
- [A join that had waited at a paused node gave librdkafka an error](late-join-displaces-live-one.md)
- [A join that named an assignor twice left its group unable to form](repeated-protocol-stops-group.md)
- [A kafka-python member could hang in its login](H9-kafka-python-hangs-in-login.md)
- [A kafkajs member that resumed minutes after a move skipped all that had come in its pause](late-resume-skips-after-move.md)
- [A kafkajs retry rewound a committed offset](kafkajs-retry-rewinds-commit.md)
- [A kept admin client's resets and deletions were all refused](long-lived-admin-refused.md)
- [A large record on one node's slow link stalled all the partitions that it led](trickling-leader-stalls-partitions.md)
- [A large scheduled zstd record stopped kafka-python consumers](scheduled-zstd-stops-kafka-python.md)
- [A late append left an idle member out of sync for good](late-append-leaves-member-out-of-sync.md)
- [A late retry of an ended epoch was stored again](stale-epoch-retry-stored-twice.md)
- [A late write of over 64 KiB still joined the next transaction](large-aborted-write-joins-next-transaction.md)
- [A leader hint made franz-go store plain records twice](move-doubles-plain-franz-go.md)
- [A leader hint sends Java consumers to a node's old address](bare-hint-sends-consumer-to-old-address.md)
- [A leader that had restarted served records whose deletion it had acknowledged](restarted-leader-serves-deleted-records.md)
- [A leader that was replaced in a stall made plain producers repeat batches](replaced-leader-doubles-plain-batches.md)
- [A leader whose disk's reads hung kept its consumers waiting](hung-reads-stop-consumers.md)
- [A leader's crash deadlocked librdkafka consumers](crash-deadlocks-librdkafka-consumer.md)
- [A leader's short stall made librdkafka without idempotence store messages twice](short-stall-doubles-plain-librdkafka.md)
- [A leap ran ahead of the clock, and the next resumed below it](leap-ahead-of-the-clock.md)
- [A lease could be renewed by a partition that had left the cluster](forwarded-check-renews-lease.md)
- [A leaving node gave up on a paused kafka-python too soon](drain-leaves-paused-kafka-python.md)
- [A librdkafka `assign` consumer rewound its own offset after a failover](W3-assign-repeat-rewinds.md)
- [A listener with client certificates refused names with an underscore](underscore-host-refused.md)
- [A listing of groups was short when a node came back in the middle of it](listing-short-as-node-returns.md)
- [A listing was short at a drained node, and as a link returned](drained-node-shortens-listing.md)
- [A look-up by time could search again for ever](time-search-repeats-for-ever.md)
- [A lost disk replaced the records of a partition that was added again](regrown-partition-loses-records.md)
- [A lost disk that turned up halted on a topic whose deletion a recovery had lost](found-disk-refuses-deleted-topic.md)
- [A lost disk that turned up made every write need all replicas](found-disk-stops-writes.md)
- [A lower retention on Kafka emptied a topic that was cut](kafkas-retention-empties-cut-topic.md)
- [A member that was slow to begin could be given a namesake's start](slow-member-gets-namesakes-start.md)
- [A member's assignors were not counted](assignors-uncounted.md)
- [A member's heartbeats and commits locked each other out after a move](move-starves-franz-go-commits.md)
- [A missing segment halted the node](missing-segment-halts.md)
- [A mistyped `cluster` barred a node id](mistyped-cluster-bars-node-id.md)
- [A move could kill a target with smaller heaps, or make it refuse batches](move-kills-smaller-target.md)
- [A move dropped writes that ask for no acknowledgement](acks0-lost-after-close.md)
- [A move just after a group's last KIP-848 member left gave its partitions no owner](downgrade-then-move-orphans-partitions.md)
- [A move made Sarama and kafkajs groups skip messages on partitions with no commit](move-skips-uncommitted-partitions.md)
- [A move or upgrade went on however long writes waited](move-never-yields.md)
- [A move rebalances a Java group with `client.rack`](move-rebalances-rack-consumers.md)
- [A move reordered a producer that was seconds behind](recompression-reorders-in-move.md)
- [A move reordered producers that were 35 ms away](distant-producers-reorder.md)
- [A move round a full target stopped for good at another's heap](full-target-fills-anothers-heap.md)
- [A move that waited for a drained target held up a decommission on its source](waiting-move-holds-decommission.md)
- [A move to a small cluster stopped writes, and `status` called nothing unavailable](move-below-min-isr-called-available.md)
- [A move took a later topic to a cluster that could not write to it](move-takes-topic-it-cannot-write.md)
- [A move with `--copy-first` waited for broken links](copy-first-waits-for-links.md)
- [A move, a recovery or an abandonment silently lifted a user's block](move-and-recover-lift-block.md)
- [A namesake undid the order of a burst that had crossed a close](namesake-reverses-crossed-burst.md)
- [A new CA cut every node off from an adopted Kafka](new-ca-stops-adopting-realm.md)
- [A new leader expired what a transaction had held back](drain-expires-held-back-records.md)
- [A new leader that stalled for 2 s reordered plain batches, with no error](stalled-new-leader-reorders.md)
- [A node lost its leaders in the first long turn of an overload](long-turn-loses-leaders.md)
- [A node that already held more than its heap could carry did not start](stored-state-exceeds-heap.md)
- [A node that restarted in a cut expired records by its old config](restarted-node-expires-by-old-config.md)
- [A node that was added during a cut never served, yet led partitions](node-added-in-cut-never-serves.md)
- [A node that was called safe to stop went back into service by itself](safe-node-undrained-by-rerun.md)
- [A node that was safe to stop took all writes of `min.insync.replicas=3` topics with it](min-isr-upgrade-stalls.md)
- [A node that was short of CPU reordered plain batches in a move](leaderless-partition-reorders.md)
- [A node that woke from a pause brought back a deleted ACL and a replaced password](late-acl-undoes-revocation.md)
- [A node that woke from a pause deleted a recreated topic](late-topic-deletion.md)
- [A node that woke from a pause undid `move back`](late-admin-request.md)
- [A node whose links timed out reordered and doubled plain batches](stalled-node-reorders-plain-batches.md)
- [A node whose protocol loop had stalled took its peers for crashed](stalled-loop-finishes-handshakes.md)
- [A node with an empty disk killed the nodes that filled it](new-disk-kills-its-teachers.md)
- [A node with an old catalog said that a deleted topic already exists](deleted-topic-already-exists.md)
- [A node's own stall closed clients as too slow](node-stall-closes-large-request.md)
- [A part of kafkajs's late offsets passed for their retry](kafkajs-subset-passes-for-retry.md)
- [A partition at its limits killed small nodes at each checkpoint](full-partition-kills-checkpoint.md)
- [A partition stops at one fault while a drained member is down](drained-member-halves-tolerance.md)
- [A partition that is down holds up a rebuilt group shard](down-partition-holds-rebuilt-shard.md)
- [A partition that is sealed as the clusters are cut apart waits out the cut](seal-waits-out-a-cut.md)
- [A partition that was added again shared its identity with a lost one](regrown-partition-splits.md)
- [A partition without a quorum slowed its node's healthy partitions](dead-partition-stalls-node.md)
- [A paused leader's cache revived a deleted key](paused-leader-revives-deleted-key.md)
- [A paused member skipped records if one node was removed and another drained within a minute](paused-member-skips-after-planned-stop.md)
- [A paused member with no commit skipped records in a drain](paused-member-skips.md)
- [A paused move halted an upgrade of its target](paused-move-halts-upgrade.md)
- [A paused move left the target's own records unrepaired](paused-move-left-new-records-unrepaired.md)
- [A paused move never made up for a lost source disk](pause-stops-repair-after-restart.md)
- [A plain batch overtook earlier ones after two handoffs in a row](plain-batch-overtakes-at-returned-leader.md)
- [A plain batch with another producer's id shut that producer out](borrowed-id-fences-other-producer.md)
- [A plan named one of three applications at risk](plan-names-one-producer.md)
- [A planned move doubled the messages of a paused kafka-python producer](paused-kafka-python-doubles-in-move.md)
- [A planned move failed franz-go's synchronous commit](mixed-commit-refusal-fails-franz-go.md)
- [A planned move fenced a restarted static member](move-fences-static-member.md)
- [A planned move hung kafka-python's exactly-once producers](move-hangs-kafka-python-transaction.md)
- [A planned move in mid-rebalance cost cooperative members their partitions](move-loses-cooperative-partitions.md)
- [A planned move made a group forget its members' other assignors](move-forgets-assignors.md)
- [A planned move stalls librdkafka without idempotence that has few requests in flight](few-in-flight-stall-in-move.md)
- [A planned stop left a quorum that was far behind](stop-leaves-a-lagging-quorum.md)
- [A planned stop stored plain batches twice](stop-drops-answers.md)
- [A producer that committed only offsets in transactions passed the release](offsets-only-transactions-pass-release.md)
- [A producer whose batches compress well escaped its quota by closing](compressing-producer-escapes-quota.md)
- [A producer with `acks=0` escaped its quota by closing](closed-producer-escapes-quota.md)
- [A producer with an id from Baton died at a later cut](batons-producer-ids-cannot-resume.md)
- [A rack in a leader hint stalled Java consumers in an upgrade](hinted-rack-stalls-java-consumer.md)
- [A raised `min.insync.replicas` was acknowledged, and ignored by leaders cut from the catalog](raised-min-isr-ignored-in-cut.md)
- [A reassignment that changed the replication factor could not be cancelled](factor-change-cannot-be-cancelled.md)
- [A reassignment whose kept replica died neither ended nor could be cancelled](dead-replica-traps-reassignment.md)
- [A record that was finally called too large was stored afterwards](too-large-then-stored.md)
- [A record whose time had just passed fell behind its producer's next](just-past-time-reorders.md)
- [A record with millions of headers killed the node that parsed it](many-headers-kill-node.md)
- [A recovery from old backups made the running cluster delete everything](recovery-overrules-forgotten-nodes.md)
- [A recovery that was cut short listed nothing](recover-cut-short-lists-nothing.md)
- [A refusal made Sarama 1.45 reorder messages](sarama-145-refusal-reorders.md)
- [A refused batch was stored, and shut out another user's transactional id](refused-batch-fences-other-transaction.md)
- [A regular expression within all limits halted most nodes](empty-groups-regex-halts-nodes.md)
- [A relay kept an assignment for ever](assignment-never-withdrawn.md)
- [A release passed over a bad copy at a member that stayed](release-passes-over-a-member-that-stays.md)
- [A release trusted checks that were skipped, or that no longer stood](release-trusts-skipped-checks.md)
- [A removed user's block stopped a move, with a remedy that failed](removed-users-block-stops-move.md)
- [A renewed node vouched for records that nobody had checked](renewed-node-vouches-unchecked.md)
- [A repair was kept only in memory](repair-undone-by-kill.md)
- [A repeated commit rewound the offset once its member's epoch had risen](old-epoch-commit-rewinds.md)
- [A repeated deletion called a credential gone while a cut-off cluster took it](repeated-credential-deletion-says-gone.md)
- [A repeated init founded a second realm](init-founds-second-realm.md)
- [A replaced leader asked only one member what had become of its batches](replaced-leader-asks-one-member.md)
- [A replication factor did not read back, so Terraform would replace the topic](raised-factor-recreates-topic.md)
- [A request that repeats one name froze a node for minutes](repeated-names-freeze-node.md)
- [A restart forgot a jump of the clocks that the catalog had yet to record](unrecorded-clock-step-is-forgotten.md)
- [A restart forgot that a disk had been turned back](restart-forgets-turned-back-disk.md)
- [A restart trusted pages that had never reached the disk](failed-writeback-then-restart.md)
- [A restarted node released a hold while the target was down](release-by-restarted-node.md)
- [A restore after two recoveries lowered the leader epoch](restore-lowers-leader-epoch.md)
- [A restore went back to an older store that was set aside](restore-picks-older-store.md)
- [A restored node left later topics out of the list of losses](recover-list-omits-later-topics.md)
- [A resumed upgrade skipped a node that ran the old build](resumed-upgrade-skips-node.md)
- [A resumed upgrade undrained a node that an operator had drained](resumed-upgrade-undrains-node.md)
- [A retired Kafka auto-creates a new topic before its placeholder](auto-creation-beats-placeholder.md)
- [A retired Kafka's clients kept recreating a topic that was too large](placeholder-deletion-loops.md)
- [A retired source on old snapshots made the target delete acknowledged records](revived-source-erases-target.md)
- [A retry counted a member that lacked its batch](retry-counts-member-that-skipped.md)
- [A retry got offset -1 though the log had its first copy](retry-acknowledged-with-no-offset.md)
- [A retry in a fuller request was called too large, and stored twice](bundled-retry-too-large-doubles.md)
- [A retry storm in mid-move stalls writes for over 3 s](storm-stalls-a-move.md)
- [A retry was told the append time of another batch](retry-told-another-append-time.md)
- [A running consumer skipped the first records of a recreated topic](recreated-topic-silently-skipped.md)
- [A running librdkafka consumer stopped, or skipped, when its topic was created anew](recreated-topic-stalls-librdkafka.md)
- [A scheduled batch whose time was past got an offset](past-batch-gets-offset.md)
- [A second change of leader reordered a backlog](second-change-reorders-backlog.md)
- [A second process with a live node's id left the real node cut off](twin-leaves-node-unreachable.md)
- [A second recovery from the same backup used the same offsets](second-restore-reuses-offsets.md)
- [A short cut stopped kafka-go's groups for 43 s](cut-off-node-names-itself-coordinator.md)
- [A slow KIP-848 member's commit rewound its successor's](slow-member-rewinds-commit.md)
- [A slow listing lacked a group whose coordinator changed](slow-listing-lacks-group.md)
- [A slow member doubles plain writes under a raised `min.insync.replicas`](slow-member-doubles-strict-writes.md)
- [A slow member stalled a topic with a raised `min.insync.replicas` for as long as it was slow](slow-member-keeps-needed-seat.md)
- [A snapshot beside an emptied disk still made a quorum](snapshot-and-blank-disk-lose-silently.md)
- [A source that gave no count hid its partitions from the check of the target's heaps](silent-source-opens-heap-gate.md)
- [A stand-in was released while its owner had a garbled batch](stand-in-released-beside-garbled-owner.md)
- [A start on too small a heap set a damaged journal aside without saving its records](small-heap-start-drops-salvage.md)
- [A starved node made kafkajs report success for dropped messages](starved-node-drops-kafkajs-send.md)
- [A static member with no rebalance timeout flooded the log](static-member-floods-log.md)
- [A stop made kafka-go and Sarama groups skip where they had no commit](go-start-at-end-skips.md)
- [A stop made kafkajs groups skip where they had no commit](kafkajs-start-at-end-skips.md)
- [A stopped transactional application held up an adoption for a day](stopped-transactions-block-adoption.md)
- [A store of an earlier release stayed set aside for ever](upgrade-bad-journal-fills-disk.md)
- [A store outlived its journal, and was believed](old-records-in-new-topic.md)
- [A storm of TLS logins admitted nobody](tls-storm-admits-nobody.md)
- [A story of leases lost the answers that it waited for](lease-story-lost-its-answers.md)
- [A stranded consumer gets deleted records](stranded-consumer-gets-deleted-records.md)
- [A stranded librdkafka group never arrived](stranded-librdkafka-group-never-arrives.md)
- [A stranded librdkafka producer stalled after its firewall had opened](stranded-librdkafka-producer-stalls.md)
- [A super user that Kafka had demoted stayed one on Baton](demoted-super-user-stays.md)
- [A suspended machine woke, and deleted a topic that had been created anew](suspended-machine-applies-given-up-request.md)
- [A target that kept the source's name became part of it](linked-cluster-merges-by-name.md)
- [A target that lost power after `retire` trusted the source's snapshots](retirement-forgotten-in-a-replay.md)
- [A test's consumer left its group during its own lookup of offsets](visitor-leaves-during-lookup.md)
- [A third recovery used lost offsets again](third-recovery-reuses-offsets.md)
- [A topic that Kafka had compacted was never compacted again](adopted-topic-never-compacts.md)
- [A topic that `recover` had forgotten started again at offset 0](forgotten-topic-reuses-offsets.md)
- [A topic that was created during a later wave of a hold had no standbys](hold-misses-topic-of-partial-wave.md)
- [A trained build crashed on older processors](cache-crashes-older-processors.md)
- [A transaction could not commit the offsets of over 101 partitions of a topic](transaction-cannot-commit-102-offsets.md)
- [A transaction's scheduled messages came out of order](transaction-reorders-scheduled.md)
- [A transactional producer that first wrote after the cut could hang](late-transaction-hangs-in-adoption.md)
- [A true seek back was refused just after a change of coordinator](seek-back-refused.md)
- [A user's text in an exception could start a line of the log](exception-forges-log-line.md)
- [A valid `min.insync.replicas` was refused while one node restarted](min-isr-refused-in-restart.md)
- [A very slow disk served nothing](slow-disk-never-served.md)
- [A viewer's glob froze or halted nodes](glob-freezes-node.md)
- [A waiting `decommission` overrode another operator's `undrain`](decommission-overrides-undrain.md)
- [A well-compressed batch stopped compaction](well-compressed-batch-stops-compaction.md)
- [A wide classic group reached the limit on groups](wide-classic-group-refused.md)
- [A witness forgot how far a restored disk had once been](witness-forgets-furthest-position.md)
- [A write-off between two aborts hid a committed transaction](write-off-hides-committed-transaction.md)
- [A zombie took its transactional id back from a rebuilt shard](zombie-takes-lost-id.md)
- [ACLs by host saw a signpost's address, and not its client's](signpost-hides-address.md)
- [ACLs within the limits filled the catalog, and no node started again](acl-hosts-fill-catalog.md)
- [Abandon gave lost offsets to new records](W13-abandon-skips.md)
- [Abandon started a partition at offsets that a recovery had given out](abandon-reuses-recovered-offsets.md)
- [Abandoning a third cluster ended the hold of another move](abandon-ends-other-hold.md)
- [Adding an ACL closed the user's connections](added-acl-closes-connection.md)
- [Admin calls went wrong on a listener that some nodes lack](stand-in-answers-as-itself.md)
- [Adopted partitions stopped when most of Kafka's brokers died with its controllers](dead-brokers-outvote-survivor.md)
- [After 25 recoveries, a second restore of one backup used offsets again](many-leaps-ignore-the-clock.md)
- [After `move back`, Kafka lacked the batches that Baton had compacted](way-back-forgets-compacted-batches.md)
- [After `recover`, Java stored the batches around a scheduled one twice](recover-doubles-batches-around-scheduled.md)
- [After `recover`, a producer's next batch got error 45](stand-in-leaves-sequence-gap.md)
- [After `recover`, a retry doubled the unscheduled records of a batch](retry-doubles-rest-of-scheduled-batch.md)
- [After `recover`, a running KIP-848 consumer stopped for good](recover-kills-kip848-members.md)
- [After `retire`, Kafka's brokers gave a topic id that Baton refused](placeholder-id-drops-first-records.md)
- [After `retire`, a kept Java 4.0 or 4.1 admin client's `listOffsets` hung for 60 s](java-40-admin-lost-after-retire.md)
- [After `retire`, a librdkafka admin client's `list_offsets` failed on and on](librdkafka-admin-lost-after-retire.md)
- [After `retire`, new clients saw topics as Kafka last had them](retired-brokers-give-old-topics.md)
- [After a cancel, `move release` blamed a `--share`](release-after-cancel-blames-share.md)
- [After a clean abort, kafkajs's next transaction had records twice](abort-doubles-kafkajs-records.md)
- [After a handoff or failover, each retry waited through the whole queue](retries-queue-one-by-one.md)
- [After a move, `assign` consumers kept new librdkafka producers waiting for 14 s](assign-consumers-turn-namesakes-away.md)
- [After a move, a librdkafka admin client's resets were applied and reported as failed](librdkafka-admin-resets-refused.md)
- [After a move, aiokafka was told an end that was a minute old](aiokafka-gets-stale-end.md)
- [After a quick move back, nodes turned producers away](move-back-shuts-out-producer.md)
- [After a recovery, an offset may hold another record](W12-recover.md)
- [After a recovery, an upgrade could not go back](recovery-gap-halts-rollback.md)
- [After a recovery, the retry of a batch from the store was stored again](W12-store-retry-twice.md)
- [After abandon, a disk that turned up served records that were given up](abandon-found-disk-splits.md)
- [After an abort, librdkafka's next record was acknowledged and not stored](purged-send-swallows-next.md)
- [After any restart of a cluster, a copied offset sent Java 4 back](old-restart-rewinds-foreign-epoch.md)
- [After kafkajs's setOffsets, a group read its other partitions again at each stop](kafkajs-set-offsets-rereads-all.md)
- [After one large record, a link's queue took a hundred times its size](large-record-inflates-link-buffers.md)
- [After one outage of Kafka, no group moved again](groups-never-find-kafka-again.md)
- [After one send has timed out, Java can store the next batches twice](late-error-doubles-java.md)
- [After the release, consumers that Kafka had admitted could never join](release-shuts-out-consumers.md)
- [All budgets together exceeded a heap of 128 MiB](budgets-exceed-tiny-heap.md)
- [An ACL that Kafka never matched became a live grant](dead-acl-becomes-grant.md)
- [An OffsetFetch with an epoch but no member logged an error](epoch-without-member-logs-error.md)
- [An abandoned DeleteRecords trimmed a topic that was created since](late-delete-records-hits-new-topic.md)
- [An abandoned heartbeat took its member's assignment](late-heartbeat-swallows-assignment.md)
- [An aborted batch just before a write-off's gap was delivered](write-off-shows-aborted-batch.md)
- [An aborted transaction's late write committed with the next one](aborted-write-joins-next-transaction.md)
- [An aborted transaction's offset committed with the next one](aborted-offset-joins-next-transaction.md)
- [An acknowledged config came back after it was undone](acknowledged-config-comes-back.md)
- [An admin change could halt a healthy node](admin-change-halts-node.md)
- [An admin client that hung up could halt its node](hung-up-admin-client-halts-node.md)
- [An adopted group of over 4 MiB lost its members](large-group-loses-members.md)
- [An adopted group's cut could stay closed, or hold up the rest](groups-cut-stays-closed.md)
- [An adopted partition expired records after Kafka had lifted their retention](kafkas-raised-retention-ignored.md)
- [An adopted topic expired by a default that Kafka no longer had](stale-default-expires-adopted-topic.md)
- [An adoption lacked some guards of a move between clusters](adoption-lacks-guards-of-a-move.md)
- [An adoption lifted Kafka's ACLs for clients with no login](adoption-lifts-anonymous-acls.md)
- [An adoption took a commit that Kafka had cleaned for an abort](cleaned-commit-read-as-abort.md)
- [An adoption went on at full pace however long Kafka's writes waited](adoption-ignores-kafkas-waits.md)
- [An asynchronous commit of librdkafka failed with `_WAIT_COORD` in a move](librdkafka-commit-waits-once.md)
- [An earlier release recovered the catalog, and forgotten partitions started at offset 0](earlier-release-leaps-catalog.md)
- [An evicted KIP-848 member's commit rewound its successor's](evicted-member-rewinds-commit.md)
- [An lz4 batch with large blocks stopped compaction](lz4-batch-stops-compaction.md)
- [An old retry of a well-compressed batch killed each node that got it](reencoded-retry-kills-nodes.md)
- [An open transaction's scheduled messages took seven times their counted memory](scheduled-transaction-fills-heap.md)
- [An operator's abort could hit an old client's next transaction](operators-abort-hits-next-transaction.md)
- [An operator's abort could hit the next transaction](operator-aborts-next-transaction.md)
- [An outage of the adopted Kafka evicted groups that had already moved](kafka-outage-evicts-members.md)
- [An overloaded move stored plain batches twice](starved-node-doubles-plain-batches.md)
- [An unnamed plain producer held a drain for 6 minutes](unnamed-producer-holds-drain.md)
- [An upgrade can cost kafkajs an abort](upgrade-refuses-kafkajs-offsets.md)
- [An upgrade forgot that a disk had been turned back](upgrade-forgets-turned-back-disk.md)
- [An upgrade from 0.1.0 can fail one asynchronous commit](upgrade-from-first-release-fails-a-commit.md)
- [An upgrade from 0.11.0 halted at its first node](old-node-judges-renewal.md)
- [An upgrade never began where writes always took over 1 s](upgrade-waits-for-slow-disks.md)
- [Another client's slow upload stalled writes in a move](slow-upload-stalls-moved-writes.md)
- [At its groups' cut, Kafka 3.9 can say that a group has no offset](kafka-39-tells-of-no-offset.md)
- [Baton went on allowing everything after Kafka had got an authorizer](allow-all-outlives-open-kafka.md)
- [Baton's membership on Kafka did harm after it had left](fence-outlives-leaving.md)
- [Before `retire`, Baton acknowledged a revocation and did not enforce it](revocation-waits-for-one-link.md)
- [Before `retire`, a deletion that its client had given up destroyed the recreated topic](relayed-deletion-arrives-late.md)
- [Before `retire`, writes to a recreated topic went to the deleted one](recreated-topic-writes-go-to-deleted-one.md)
- [Behind two signposts, a denied host got in after a network fault](signpost-chain-hides-address.md)
- [Broken links stopped a move where no source member reached every target](several-links-stop-move.md)
- [Certificate checks skipped the admin host](certificate-without-admin-host.md)
- [Changes of ACLs that met the fence were lost](acl-change-meets-the-fence.md)
- [Changes of users and ACLs went unrecorded, and a viewer could load the disks](unaudited-access-and-viewers-rate.md)
- [Changes that were relayed to Kafka were not audited](adoption-leaves-no-audit.md)
- [Clients that asked for the same change at once were refused](same-change-crowd-refused.md)
- [Clocks that differ halted an upgrade](upgrade-subtracts-wall-clocks.md)
- [Clocks that overshot and were set right expired new records](overshot-clock-expires-records.md)
- [Clocks that were set forward while every node was down expired records](clocks-set-while-down-expire-records.md)
- [Compaction could not free disks that were all full](full-disks-deadlock-compaction.md)
- [Confluent's builds of the Java client were taken for other versions](vendor-versions-misread.md)
- [Consumers that read a backlog killed every node](backlog-readers-kill-cluster.md)
- [Consumers with a backlog killed the source of a move](backlog-readers-kill-source.md)
- [Creating a topic anew under a running Java group stopped the group for good](recreated-topic-stalls-group.md)
- [Creating partitions filled the heap](partitions-fill-heap.md)
- [Damage to a scheduled message spread, and passed for intact](scheduled-damage-spreads.md)
- [Dead records filled a `packs` disk whose retained records took 60% of it](packs-dead-space-refuses-writes.md)
- [Deleted values outlived the maximum lag by the whole minimum lag](max-lag-adds-min-lag.md)
- [Deleting `origin` made a folder that was ever restored a lost disk](second-copy-loses-restore-id.md)
- [Deleting a credential gave PLAIN the replaced password back](password-comes-back-to-plain.md)
- [Deleting a held topic on Kafka erased its commits on Baton](deletion-on-kafka-erases-commits.md)
- [Deleting a small topic freed nothing on a full disk](packs-delete-frees-nothing.md)
- [Deleting a small topic of large batches freed nothing on a full disk, and a larger one could cost space](references-free-too-little.md)
- [Deleting offsets failed in a planned move](offset-delete-fails-in-move.md)
- [Deleting the only operator's line revoked nothing](last-operator-not-revoked.md)
- [Different names with equal hashes counted as repeats](colliding-names-close-connection.md)
- [Disks that ran low together piled their leaders on the last](low-disks-pile-up-leaders.md)
- [Each start of a full standby ate its reserve](replay-eats-the-reserve.md)
- [Emptied source nodes counted as holders of a history](wiped-source-counts-as-holder.md)
- [Errors and long waits that planned steps still cause](errors-in-planned-steps.md)
- [Fetches with small limits read whole batches without bound](catch-up-fetches-fill-heap.md)
- [File backups of running nodes restored nothing](live-backup-cannot-be-restored.md)
- [Folders that moved to machines from the same image were taken for backups](same-image-move-taken-for-restore.md)
- [Handoffs that could not be made starved those that could](some-handoffs-starved-the-rest.md)
- [Idempotent Sarama 1.45 failed sends in a move if `Version` was set](sarama-145-version-refused.md)
- [Idle partitions' ended transactions kept new ones out](ended-transactions-keep-out-new.md)
- [Idle transactional ids stopped every transaction and every new consumer](idle-ids-stop-groups-and-transactions.md)
- [In a realm of mixed builds, a later `recover` gave lost offsets to new records](mixed-recover-reuses-offsets.md)
- [In an adoption, a change of quotas was acknowledged and not applied](quota-change-not-copied.md)
- [In an adoption, a listing lacked the groups that were changing sides](listing-lacks-group-in-cut.md)
- [In mid-upgrade, a time beyond 366 days was acknowledged](upgrade-takes-time-beyond-limit.md)
- [Java 4 either races with its validation, or misses a break](java-validation-races-or-misses.md)
- [Java members that closed during a planned move lost their leave](move-swallows-leave.md)
- [Java's commit can overtake its own records](java-commit-overtakes-sends.md)
- [Kafka's consumer quota failed the report, and blocked a compacted topic's cut](kafkas-quota-fails-report.md)
- [Kafka's tool reported failure for its own rollback file](reassignment-rollback-file-fails.md)
- [Kafka's tools were told that a copy had ended when it had only begun](empty-replica-shown-in-sync.md)
- [Kills in mid-move stall writes for tens of seconds](kills-in-a-move-stall-writes.md)
- [Large batches ran through a small disk's reserve](large-batches-overrun-reserve.md)
- [Large scheduled messages that fell due behind small ones killed one leader after another](small-then-large-scheduled-kill-leaders.md)
- [Leaving Baton brought deleted records back](leaving-revives-deleted-records.md)
- [Leaving Baton undid a rewind, or made a group read again](leaving-undoes-a-rewind.md)
- [Listing what abandon would do deleted the last copy](plain-abandon-deletes-last-copy.md)
- [Listing what recover would do deleted the best copy](plain-recover-deletes-last-copy.md)
- [Look-ups by time killed every node](offsets-for-times-fills-heap.md)
- [Look-ups of offsets failed after a planned move](watermarks-refused-after-move.md)
- [Losing the source voided a moved partition's commits](moved-commits-forgotten.md)
- [Losses and waits that no node can avoid](runs-that-look-alike.md)
- [Lowering `max.message.bytes` stored a retried batch twice](lowered-max-bytes-doubles-retry.md)
- [Lowering `max.message.bytes`, as `move plan` advised, let stored scheduled messages kill the target](lowered-limit-move-kills-target.md)
- [Many DescribeProducers at once filled a node's heap](describe-producers-kills-node.md)
- [Members differed after a recovery from bad journals](recover-splits-after-bad-journals.md)
- [Members took the heap long before their budget refused one](group-budget-undercounts.md)
- [Metadata that had awaited a quorum could wait for room without end](answer-awaits-room-for-ever.md)
- [MirrorMaker carried no group's position for delivered scheduled messages](mirrored-scheduled-lose-group-offsets.md)
- [No check read a pack's directory](pack-directory-never-checked.md)
- [Nodes that were all short of CPU made a move worse](crowded-nodes-judge-each-other.md)
- [Nodes were decommissioned by routes that were out of date](decommission-by-stale-routes.md)
- [Notes of consumers' look-ups had no limit for a node](lookups-had-no-node-limit.md)
- [Of the transactions that were open at a hole in a backup, only one stayed hidden](store-hole-shows-aborted-transactions.md)
- [Of two `move limit` commands at once, one was acknowledged and lost](concurrent-limits-lost.md)
- [Offsets that were copied with their leader epochs were refused, or stopped a Java group](copied-offsets-refused.md)
- [On nodes that had gone back to snapshots, `abandon` said that nothing was left to lose](abandon-on-snapshots-lists-nothing.md)
- [One Heartbeat halted its coordinator](heartbeat-halts-coordinator.md)
- [One OffsetFetch filled its coordinator's heap](offset-fetch-fills-heap.md)
- [One bad block in a backup cost more than its own records](bad-block-cuts-restored-segment.md)
- [One broken link stopped a move](one-link-stops-move.md)
- [One clock that was far behind refused valid scheduled messages](clock-behind-refuses-scheduled.md)
- [One congested source slowed a whole move to a tenth](congested-source-slows-move.md)
- [One connection held a node's room for as long as it liked](one-client-holds-room.md)
- [One cut link hid a node's clients from `retire`](one-link-hides-clients-from-retire.md)
- [One dead node in a target of five hung a move](one-dead-target-node-hangs-move.md)
- [One follower inherited all of a dead leader's partitions](one-heir-wins-every-election.md)
- [One full disk stopped a table's compaction on all members](one-full-disk-stops-compaction.md)
- [One huge batch stopped all copies from its broker, and no status said so](huge-batch-stops-copies.md)
- [One large message killed the leader when many consumers waited for it](fanout-heap.md)
- [One large record on a slow link made healthy nodes call each other down](large-record-flaps-links-for-ever.md)
- [One member that stayed behind put healthy ones out of sync](one-laggard-puts-others-out-of-sync.md)
- [One node's lost link to Kafka's controller stopped every adopted partition](one-link-fences-all-nodes.md)
- [One node's restart made another stand aside, where all disks were slow](restart-makes-slow-disk-stand-aside.md)
- [One node's stop doubled plain batches that needed every member](stop-doubles-strict-writes.md)
- [One partition out of reach made an aiokafka member skip its backlog](unreachable-partition-makes-aiokafka-skip.md)
- [One partition out of reach stopped librdkafka consumers for good](unreachable-partition-hangs-librdkafka.md)
- [One paused client stopped all larger requests on its node](paused-client-holds-request-room.md)
- [One refused record made idempotent librdkafka store others twice](refused-record-doubles-librdkafka.md)
- [One refused record stalled librdkafka's next transaction for 10 s](refused-record-stalls-librdkafka-transaction.md)
- [One regular expression halted one node after another](regex-halts-every-node.md)
- [One slow node kept an upgrade by zones from ever stopping a zone](slow-node-halts-upgrade-by-zones.md)
- [One very large batch stopped all but the smallest writes of its node](large-batch-starves.md)
- [One wrong clock expired records, and delivered scheduled messages early](wrong-clock-expires.md)
- [One wrong clock made Java 4 skip the start of a recreated topic](wrong-clock-skips-recreated-topic.md)
- [Other records under a used sequence were acknowledged and dropped](W8-other-records-dropped.md)
- [Over 16 restarts hid a fork](many-restarts-hide-a-fork.md)
- [Overlapping runs of `abandon` at one node never ended](overlapping-abandons-never-end.md)
- [Oversized records stalled a Java producer for 22 s, and failed good ones](refused-records-stall-java.md)
- [Oversized records stalled franz-go's good ones](refused-records-stall-franz-go.md)
- [PLAIN took the old password after a new one was set](old-password-works-with-plain.md)
- [Partitions that were created during a hold had no standbys](hold-misses-new-partitions.md)
- [Partitions were seated on nodes that had been called safe to stop](move-seats-drained-nodes.md)
- [Plain aiokafka was taken for an old Sarama, and lost messages when its node stopped](aiokafka-taken-for-sarama.md)
- [Plain batches changed places when a new leader stalled and its predecessor led again](returning-leader-reorders.md)
- [Produce requests of 98 MB killed nodes with small heaps](large-produce-fills-heap.md)
- [Raising `delete.retention.ms` during the copy revived a key](raised-tombstone-time-revives-key.md)
- [Reading the largest batches leaked native memory](largest-batches-leak-native-memory.md)
- [Records beside a scheduled one were acknowledged with other records' offsets](false-offsets-beside-scheduled.md)
- [Records deleted before the copy read them killed their producer at the cut](purge-before-cut-kills-producer.md)
- [Records deleted just before `move back` returned on Kafka](way-back-revives-deleted-records.md)
- [Records expired by a retention that had been raised](raised-retention-ignored-in-cut.md)
- [Records of 16 MB, or two requests of 31 MB, filled a small heap](largest-batches-fill-heap.md)
- [Records stayed for ever after a bad journal](orphans-after-bad-journal.md)
- [Records that expand to the limit held a client loop](expanding-records-hold-loop.md)
- [Recover called a cluster whole that had no disk left](recover-calls-dead-cluster-whole.md)
- [Recover did not list the scheduled messages that it gave up](recover-omits-scheduled-losses.md)
- [Recover gave up records that every store still had](recover-gives-up-whole-stores.md)
- [Recover told waiting consumers that they were out of range](recover-gives-false-out-of-range.md)
- [Recreating a topic failed or hung its open transactions](recreated-topic-stops-open-transaction.md)
- [Recreating a topic killed librdkafka producers above epoch 0](recreated-topic-kills-librdkafka.md)
- [Relaying records that were once scheduled reordered them](past-header-reorders.md)
- [Repeating `move start` undid `move limit`](repeated-start-lifts-limit.md)
- [Repeating a denial with `kafka-acls.sh` succeeded while a cut-off cluster ignored it](repeated-deny-says-done.md)
- [Requests that queued for their check ran a node out of memory](queued-checks-exhaust-heap.md)
- [Restored members voted before a witness had told them](restored-members-vote-before-witness.md)
- [Retention removed what a transaction had held back at the instant of its commit](commit-expires-held-back-records.md)
- [Revoking one client shut out all of its root's](revoked-client-takes-root-along.md)
- [Sarama was told an end below its commit, and read its partition again](sarama-told-end-below-its-commit.md)
- [Scheduled messages filled a modest heap before their limit refused any](scheduled-limit-ignores-heap.md)
- [Scheduled messages for one time changed places when a clock stepped back](scheduled-order-after-clock-step.md)
- [Scheduled messages that fell due together killed every node](due-together-fills-heap.md)
- [Seeds that failed](seeds-that-fail.md)
- [Signposts sent a recovery from backups in a circle](signposts-block-recover-from-backup.md)
- [Skipped sequences filled the heap](sequence-gaps-fill-heap.md)
- [Small segments broke the way back to Kafka](small-segments-break-way-back.md)
- [Standbys of a partition without a leader were called in step](leaderless-hold-called-in-step.md)
- [Status did not say why `read_committed` consumers waited](status-hides-stuck-transaction.md)
- [Status said that all was well while a member lagged](lagging-member-not-degraded.md)
- [Steady creation of topics starved `decommission` and `retire`](busy-catalog-starves-removal.md)
- [Steady deletions stopped compaction](deletions-starve-compaction.md)
- [Steady expiry stopped compaction](retention-starves-compaction.md)
- [Stopping a node fails the sends of idempotent Sarama 1.45](W7-sarama-stop.md)
- [Stopping every node at once doubles plain writes](realm-stop-doubles-plain-writes.md)
- [Stories of overload pass only with their seed](overload-stories-passed-by-luck.md)
- [The Go libraries could not commit in a topic that had once been recreated](recreated-topic-refuses-go-commits.md)
- [The Kubernetes steps could not initialize the cluster](container-steps-cannot-init.md)
- [The bench could not log in by token](bench-lacks-jose4j.md)
- [The catalog could move before the partitions of a busy source](catalog-moves-too-early.md)
- [The clients of a revoked intermediate CA stayed in](revoked-intermediate-still-admits.md)
- [The close that woke kafka-python reordered its messages](waking-close-reorders-kafka-python.md)
- [The command line let an earlier release recover or abandon](earlier-release-asked-to-recover.md)
- [The cut deleted a backfill that Kafka still served](cut-deletes-backfilled-records.md)
- [The highest timestamp was wrong after DeleteRecords into a batch](max-timestamp-after-delete.md)
- [The journal passed its planned size on a small disk](H11.md)
- [The look-up of the highest timestamp called a compacted partition empty](max-timestamp-finds-nothing.md)
- [The manual's install command mixed two builds' jars](install-over-old-build-mixes-jars.md)
- [The manual's rename of an installation broke its nodes' status page](upgrade-step-breaks-page.md)
- [The new command could not slow or undo a move through nodes of 0.1.0](new-command-cannot-steer-old-nodes.md)
- [The only holder of a history was called safe to stop](last-copy-called-safe.md)
- [The report calls a topic damaged once its compaction is off](report-fails-once-compaction-is-off.md)
- [The retry of a stored batch was called not stored](stored-retry-called-not-stored.md)
- [The simulator said that a recovery gave up a record that a surviving disk had](check-owed-a-record-that-lost-disks-had-cleaned.md)
- [The simulator went beyond the fault bound, and demanded a recovery](second-victim-before-repair.md)
- [The status said that lagging standbys took all writes](standby-lag-invisible.md)
- [The sweep could delete a group whose offsets were on partitions that it did not know](sweep-misses-new-partitions.md)
- [The timer of a rebalance that was long over evicted a group's members](stale-rebalance-timer-evicts.md)
- [The wide run's limit on links was met by luck](wide-run-limit-passed-by-luck.md)
- [Thousands of clients that asked a new leader for Metadata filled its heap](metadata-storm-kills-new-leader.md)
- [Three gaps in how a node copes without the catalog](joining-gaps-in-a-cut.md)
- [Three stalls that were listed as known, and have no fix](slow-links-secure-moves-and-old-routes.md)
- [Through a blank survivor, `abandon` said that there was no such cluster](abandon-by-blank-node-denies-cluster.md)
- [Tokens typed `application/at+jwt` were refused](full-token-type-refused.md)
- [Transactions had no limit on a node's memory](transactions-fill-a-node.md)
- [Two drained members held up a decommission, though other nodes were free](drained-members-hold-decommission.md)
- [Two faults among three members stall a partition](two-faults-stall-a-partition.md)
- [Two fixes were taken back before a release, and finished after it](fixes-built-and-not-merged.md)
- [Two nodes swapped IP addresses, and their cluster stayed down](swapped-addresses.md)
- [Two oversized records stalled idempotent librdkafka for 10 s](oversize-records-stall-producer.md)
- [Two pipelined group requests halted any node](queued-group-request-halts-node.md)
- [Two wrong clocks expired new records](slow-clocks-expire-new-records.md)
- [Under a leader of an earlier release, a stored retry was called too large](mixed-too-large-for-stored-retry.md)
- [Valid P-521 and Ed25519 client certificates were refused](p521-client-certificate-refused.md)
- [Verdicts of slowness cascaded](slow-verdicts-cascade.md)
- [Wake-ups stalled librdkafka's commits for 8 s](wake-up-closes-stall-librdkafka.md)
- [What a review suspected of memory and of clients' input](memory-and-input-by-reading.md)
- [What an adoption cannot prevent, as only Kafka answers](what-only-kafka-answers.md)
- [What expired just after a commit was not kept for its consumers](late-expiry-gets-no-grace.md)
- [While the catalog's cluster was away, a node that came back stopped healthy partitions](stale-catalog-in-a-cut.md)
- [With TLS, a decommissioned node made new Java clients fail for good](decommission-breaks-tls-clients.md)
- [With `min.insync.replicas=3`, one slow member held up every write](min-isr-slow-member.md)
- [With every journal lost, whole stores could not be recovered](all-journals-lost.md)
- [With logins on, a cluster that was cut from the catalog stopped after 30 s](cut-cluster-loses-lease.md)
- [With logins on, one broken link stopped a node's partitions](one-link-lapses-leader.md)
- [With one link down in mid-upgrade, leaders changed without end](old-controller-hands-leads-back.md)
- [With one link down, `status` misjudged topics that need all their members](one-link-misjudges-min-isr.md)
- [With one link down, a listing of groups was silently short](listing-silently-short.md)
- [With one link down, a node kept consumers whose coordinator it could not reach](one-link-strands-groups.md)
- [With one link down, the node between its ends was called safe to stop](one-link-safe-to-stop.md)
- [With one link to the controller down, a restarted node never served](one-link-keeps-restarted-node-out.md)
- [With one link to the controller down, a topic could not be deleted](one-link-blocks-deletion.md)
- [With the default admin address, `abandon` took a running cluster for stopped](default-admin-address-abandons-running.md)
- [`--local` asked only one side of a cut](local-asks-one-side-of-a-cut.md)
- [`User:ANONYMOUS` in `super.users` closed a realm without logins](anonymous-super-user-closes-plain-realm.md)
- [`User:ANONYMOUS` stayed a super user after `retire`](anonymous-super-user-outlives-kafka.md)
- [`User:ANONYMOUS` was not copied as a super user](anonymous-super-user-breaks-hold.md)
- [`abandon` and `recover` took a firewall's rejection for a stopped node](rejection-taken-for-stopped-node.md)
- [`abandon` erased what the backups' stores held](abandon-erases-backups-store.md)
- [`abandon` gave up after a restore, and could not be run again](abandon-cannot-be-rerun.md)
- [`abandon` halted a node whose store was ahead of its journal](abandon-halts-on-backups-store.md)
- [`abandon` left out topics that the asked survivor had missed](abandon-list-omits-later-topics.md)
- [`abandon` listed a gap that a survivor of the last release did not leave](mixed-abandon-leaves-no-gap.md)
- [`abandon` of a third cluster and a held move waited for each other](abandon-and-held-move-wait-for-each-other.md)
- [`abandon` restarted lost partitions on a cluster that a move had emptied](abandon-picks-emptied-cluster.md)
- [`abandon` took a blank node's empty replica for a copy](abandon-takes-blank-for-copy.md)
- [`abandon` took a cluster that was only cut off for lost](abandon-of-a-cut-off-cluster.md)
- [`abandon` waited for a move that was waiting for it](abandon-waits-for-move-that-waits.md)
- [`abandon` was left to a node of the earlier release](abandon-refers-to-earlier-build.md)
- [`baton audit` never listed what was done while the catalog had no quorum](audit-lacks-what-was-done-without-quorum.md)
- [`decommission` counted the topics of other clusters](decommission-counts-other-cluster.md)
- [`decommission` left "denied" in the record of an earlier release](decommission-recorded-as-denied.md)
- [`local add` gave a new node only dead seeds](local-add-after-replacing-seeds.md)
- [`move cancel` sent new topics to the cluster that everything had left](cancel-sends-new-topics-to-left-cluster.md)
- [`move wait` failed after `abandon`, if a start had been refused before it](move-wait-fails-after-abandon.md)
- [`move wait` never ended for a share of Kafka](share-wave-wait-never-ends.md)
- [`oauth.ca.file` was read only at the start](issuers-new-ca-needs-restart.md)
- [`recover` aborted a committed transaction whose coordinator was whole](recover-aborts-earlier-commit.md)
- [`recover` and `abandon` waited for each other after a restore](backup-from-before-retire-is-stuck.md)
- [`recover` announced a raise of the level that did not happen](level-raise-misannounced.md)
- [`recover` destroyed topics on a cluster that was linked after the backup](recover-ignores-later-linked-cluster.md)
- [`recover` dropped a table's unchanged chunks, though two disks had them](recover-drops-reclaimed-chunks.md)
- [`recover` gave up compacted records that its disks held](recover-discards-other-passes.md)
- [`recover` gave up records that stores with bad journals still had](recover-ignores-set-aside-stores.md)
- [`recover` gave up the whole stores of a partition that had started with a leap](regrown-partition-gives-up-stores.md)
- [`recover` hid committed transactions, and did not list all that it tore](recover-hides-committed-transactions.md)
- [`recover` killed librdkafka producers above epoch 0](recover-kills-librdkafka.md)
- [`recover` never reached the survivor behind blank nodes](recover-starves-behind-blank-nodes.md)
- [`recover` took a renamed node for its own former process](renamed-node-blocks-recover.md)
- [`retire` called nodes of 0.1.0 signposts](retired-old-build-is-no-signpost.md)
- [`retire` left a consumer behind that polls rarely](retire-strands-rare-poller.md)
- [`upgrade cancel` after a takeover undrained a node that was about to be restarted](cancel-after-takeover-undrains.md)
- [`upgrade cancel` undrained a node that was about to be restarted](cancel-undrains-restarting-node.md)
- [`user add` garbled a password that was not UTF-8](latin1-password-mangled.md)
- [`verify` did not read a journal that was checked just before](verify-skips-journal.md)
- [`verify` waited for good on a damaged pack](verify-waits-for-room.md)
- [decommission took a held source below a topic's replicas](decommission-thins-held-standbys.md)
- [franz-go without acknowledgements stayed on a drained node, and lost messages when it stopped](franz-go-without-acks-stays.md)
- [kafka-go reported "Rebalance In Progress" in planned steps](kafka-go-sync-refused.md)
- [kafkajs dropped a seek back just after it had had to rejoin](kafkajs-seek-dropped.md)
- [kafkajs dropped messages at an adoption's cut](kafkajs-drops-at-a-cut.md)
- [kafkajs groups that started together lost their starts](many-groups-lose-their-starts.md)
- [kafkajs lost records of a transaction that it did again after an abort](redone-transaction-loses-kafkajs-records.md)
- [librdkafka hung after an abort with no flush](unflushed-abort-hangs-librdkafka.md)
