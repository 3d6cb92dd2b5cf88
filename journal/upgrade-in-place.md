# Who drains a node, and where the feature level lives

## The problem

An upgrade must take every lead off a node, restart it with another build, and allow a way back. The plan gave both jobs to each
cluster's control partition: the controller would plan the handoffs, and control would hold the feature level. The options below
were weighed by reasoning, and only the chosen ones were built.

## Draining

| Option | Verdict |
|---|---|
| The controller sends a `Plan` with another leader | A partition has room for one plan, and a move may be using it. SIGTERM would depend on a controller, which may be the node that is stopping |
| The leader steps down, and the others elect | Clients wait for an election, and requests in flight have an unknown outcome |
| The leader renews its leg with another member first | Chosen. A renewal already leaves a plan waiting, asks nobody and copies nothing. It is one more case in `Handoff`, and works for control and the catalog too |

## The feature level

With a level for each cluster, a partition that moves from level 2 to level 1 carries entries and state that the target cannot
fold. Going the other way is no better: the source shadows the target while it drains, so the first level-2 entry there would halt
the source, and `move back` would be lost. Every node of the realm also folds the catalog.

| Option | Verdict |
|---|---|
| A level for each cluster, and moves only between equals | The catalog still needs the lowest of them, and the usual move, to a newer build, would be refused |
| A level for each partition | A third thing to raise, and to get wrong |
| One level in the catalog | Chosen. Raising it and enlisting a node are entries of one log, so a downgrade cannot race with it |

The price is that a new cluster cannot use its new features until the old one is retired or upgraded.

The catalog alone cannot keep an old build out. A journal may hold a level-2 entry of a data partition before the catalog's own,
and a blank node is fed entries before it has a catalog. So such entries, and every envelope, state their level (`FeatureGate`).

## The upgrade's driver

Only the operator's command can restart a node, but it must be free to die. So the catalog holds the steps, any node judges the
next one, and the command only asks and restarts. A lease of 8 s keeps two commands apart. The lease is a courtesy, as clocks may be
wrong: a replaced command is refused by name.

## Wrong guesses

- That `undrain` might as well bring a removed node back. A late one could then put a destroyed node back in service, where it counted
  towards the three that a decommission must leave. Removal is final.
- That a wave's share of leads could be summed. In the simulator a zone passed as loaded while one of its two nodes led nothing.
- That a stop is safe if the others have a quorum now. Two operators would each be told yes, so other drained nodes count as stopped.
- That a node which no route names is not needed. In one simulated run of a thousand, a node that had just restarted had no route for
  the other cluster's control, and removed one of its members. That cluster then could not restart. Removal now needs every route to
  have a live leader, in the incarnation that it names.

## Details that the manual leaves out

These are as of 0.11.0.

### The steps

The nodes that restart together, one node or one zone, are a **restart set**. A step that takes longer than `--step-timeout`,
10 minutes by default, halts the upgrade.

| Step | It ends when |
|---|---|
| `checking` | Every node serves, and no partition is degraded |
| `draining` | The set is [safe to stop](../docs/operations.md#draining), and its seats are lent. A slow node elsewhere delays that by at most 30 s |
| `restarting` | The command has ended, and the set's nodes serve again with the right build |
| `renewing` | They have caught up, and count towards every quorum again |
| `returning` | They are undrained and have their seats back. Then they lead three quarters of their share, or the step has taken 30 s |

A set's seats are lent to other nodes before it stops, so **every partition outlives one more fault**. A stand-in takes only new records, and
copies the history only if a member stays down: the set's own for 5 minutes, or another for 3 s. A halt leaves the seats lent until the set is undrained.
A partition gets no stand-in in a cluster of three, while it is copying its history, or if every other node is slow, overloaded or short of disk.

### When it halts

The command lets a restart that is under way end, for up to `--step-timeout`. It then exits with 1 and says why, and so
does `baton upgrade status`. Mend the cause, and run it again. If the new build does not start, install the old one and
run the command with the old id. If a drain takes too long, the node's log names
[the clients that stay](../docs/migration.md#clients-that-hold-it-up).

If the command or its host dies, run it again from anywhere. `baton upgrade cancel` ends the upgrade where it is, and
undrains its restart set. A node that has been told to restart, and is not back yet, stays drained, as its command may still stop it:
`baton undrain` it once that has ended. Until the upgrade has ended, other upgrades, moves and raising the level are refused. While it runs, so are
drains and decommissions in that cluster. A node that you drain while it is halted, or that `safe-to-stop` then calls safe, stays drained, and halts it again until you undrain it.

### The restart command

No node is drained while writes on over a third of the cluster's nodes wait over 1 s. If those have slow disks but no queues, that holds for only 30 s. Nodes that have the build are skipped. Without `--build` every node restarts once, as after a change of config.
The restart command must stop the node, start it again and exit with 0. It runs with no shell. `{id}`, `{cluster}`,
`{zone}` and `{host}` are replaced by the node's settings, which are also in `BATON_NODE_ID` and so on. Only letters,
digits and `_ . : -` are substituted, so read any other value from its variable. [Containers](../docs/containers.md#changing-it) has the command for Kubernetes. The tests use neither that nor `ssh`.

### What each feature level writes

| Written from | For | What |
|---|---|---|
| Level 4 | Moves | A move's `wave`, `excluded` topics, `hold` and `first_held_wave`; the `wave`, `hold` and `standbys` of plans and routes; a first leg's `wave` |
| Level 4 | Producers | Packed rows; ranges of the ids that `ForgetProducers` entries or age have removed; in the catalog, ranges of deleted topics' producers |
| Level 4 | `recover`, `abandon` | The `gaps` in a partition's offsets, `WriteOff` entries, and a route's `recovered` |
| Level 4 | The record of changes | `by_client`, which decides the entry that makes room |
| Level 4 | Sessions | A group shard's keys with the prefix `ff06`, for when overdue members were last heard, and `ff07`, for their clock |
| Level 5 | Recreated topics | A topic's `first_epoch`, also among the names of deleted topics |
| Level 5 | Leases | Control's `access_fence`, the catalog's `has_unbound_denial` and a change's `bound_version` |
| Level 5 | `decommission` | An assignment's `widest_topics` |
| Level 6 | `segments` | Tail files that outlast a start, and version 2 of `owner` |
| Level 6 | Leader epochs | A user's partition's `epoch_starts`, its route's `restart`, and `restart_at_ms` in its `Open` |
| Level 6 | Refused batches | `Refuse` entries, a partition's `refusals`, and a batch's `sent_after_index` |
| Level 6 | Stand-ins in an upgrade | A plan's `lends`, and a route's `loan` |
| Level 6 | `user block` | Control's `blocked_users`, and the change `block_user` |
| Level 11 | Adoption | No new field. The catalog lacks the SCRAM mechanisms that Kafka does not offer, and ANONYMOUS unless its brokers admit it |
| Level 11 | `user block` | The catalog's `blocked_users` and `inherited_blocks`, the changes `copy_blocks` and `lift_block`, and `restored` in a `block_user` |
| Level 11 | An adoption's cut | The `fingerprint` of a `KafkaBatch` |
| Level 6 | Restarts | `restart_index` in an `Open` of control or the catalog, and the `restarts` of their routes' `timeline` |
| Level 7 | Configs and reassignments | The catalog's `realm_configs`, a topic's `assignments`, the changes `configure_realm` and `assign`, and the topic configs that change or refuse a batch |
| Level 7 | Compaction | `cleanup.policy=compact`, `Compact` entries, a partition's `cleaned` state and its chunks in the store, and a crossing's `compacted` |
| Level 7 | `LogAppendTime` | A batch's `sent_timestamp` |
| Level 8 | Transaction coordinators | A group shard's keys `ff0e` for their clock, `ff0f` for transactional ids and `ff10` for pending offsets ([`transaction_rows.proto`](../groups/src/main/proto/transaction_rows.proto)), and a commit's `decided` |
| Level 8 | Transactions in partitions | `Begin` and `Marker` entries; `transactional` in a batch or a `Refuse`; a partition's `transactions` and `transactional_producers`; the raised times of withheld scheduled messages. The store has a marker as Kafka's control batch |
| Level 8 | Recoveries and former configs | Manifests, a topic's `was_compacted`, and an open transaction's `before_loss` |
| Level 9 | A realm founded to adopt Kafka | The catalog's `adopted_kafka`, which has no password, and its changes ([`adoption.proto`](../core/src/main/proto/adoption.proto)), a topic's `kafka_id`, a move's `with_kafka`, and a group shard's `import_page` calls and keys `ff12` |
| Level 9 | Partitions adopted from Kafka | `upstream` in a first leg, a route or an entry ([`upstream.proto`](../core/src/main/proto/upstream.proto)), and a partition's `imports`. An imported batch in the store also spans the offsets that Kafka has removed before it |
| Any level | Recoveries and former configs | A partition's `append_times_to`, which earlier builds drop. The epoch under a rebuilt shard's key `ff0d`, which they ignore |
| Level 9 | Quotas | Realm configs whose names start with `quota/` |
| Level 9 | Users without a password | A user's `external` |
| Level 10 | Partitions added to an adopted topic after `retire` | A first leg's `first_epoch` |
| Level 10 | Imports from Kafka | An import's `feature_level` and `producers_as_of`, and a partition's `misread_to`. Listed aborts before that offset are ignored |
| Level 10 | Jumps of the clocks | The catalog's `clock_steps`, and a change's `clock_step` |
| Level 10 | Transactions | A `Begin`'s `append_time_ms`; an open transaction's `began_ms`, `aborted_serial`, `first_sequence`, `latest_sequence` and `latest_received_by`; batches of that level, whose epochs fence no transactional producer; a marker's `table_bytes`; `decided` commits beyond 64 MiB |
| Level 10 | `recover`, `abandon` | A `Compact` entry's `rebuild`, the catalog's `former_addresses` and `leaps.few.untimed`, and a leap's `few_untimed_leaps`. At any level, pending offsets' `before_loss`, which earlier builds ignore |
| Level 10 | Pasts | An `Open`'s `keeps_older_restarts`, and a timeline's `older` |
| Level 10 | Aborts | A marker's `sketches`, and a span's `sketched` and `sketch` |
| Any level | Transactions after a loss | A row's `commits` and a shard's key `ff19`, which earlier builds keep |
| Any level | Listeners | A node's `listeners`, which earlier builds keep |
| Any level | Pasts | A timeline's `era`, and a gap's `unnoted_from` and `unnoted_to`, which earlier builds keep. A journal record's `lineage`, which they ignore |
| Any level | Commits | A commit's `connection` and `generation`. The fold only keeps them, and so does that of 0.1.0 |
| Any level | What 0.1.0 ignores | Batches' fingerprints, and the ranges of producers `evicted` below level 4 |
| Any level | Producers' clocks | `stamped_ahead` and `stamped_until_ms`, for the producers that have stored timestamps far in the future. Earlier builds drop them |
| Any level | What an abandoned cluster took | A crossing's `last_word`. The fold only keeps it |
| Level 11 | Idle producers | `keeps_idle` in `ForgetProducers`; idempotent batches of that level; a partition's `keeps_idle_producers`, `idle_producers`, `idle_ranges` and `dropped_producers` |
| Level 11 | Producers' users | `owner` in a batch or a `Refuse`, and at the end of a producer's row; a batch's `stands_for`, and a refusal's `fingerprint` |
| Level 12 | Large batches | `N.refs` with their links, and version 3 of `owner` |
| Level 12 | Slow nodes | Nothing is stored. Nodes stop repeating a `verdict` among their `suspects` |
| Level 13 | Adopting Kafka as its client | The catalog's `as_client` and `left_in_move`, the move's `writers_stopped`, and fronted partitions with their `front` entries |
| Level 13 | The fences on a Kafka that Baton is a client of | The catalog's `acl_record` and `group_order`, and a group shard's `source` calls and keys `ff1a` |
| Level 13 | A limit on the link between clusters | The move's `link_bytes_per_second`, and a transfer's `changes_pace` |
| Level 13 | Copied history | Segments in `packs`, and version 4 of `owner` |
| Level 14 | A paused move that keeps its copies | `copy_paused` in plans and routes |
| Level 14 | Batches that are forwarded to a fronted Kafka | The `forward` and `drop_forwarded` entries, the state's `forwarded`, and `same_epoch` |
| Level 14 | Copies of the offsets of groups that are still on Kafka | A group shard's `back_up` and `settle` calls |
| Level 14 | Batches that are forwarded to Kafka | The `front` entries `forward` and `drop_forwarded`, an import's `deleted`, and a partition's `forwarded` |
| Level 14 | Moves | `copy_paused` of plans and routes |
| Level 14 | Offsets of groups that are still on Kafka | A group shard's `source` calls `back_up` and `settle`. At any level, a commit's `rewound_from`, and `lowered`, `only_assigns` and `was_left` in the keys `ff1a`, which earlier builds ignore |

Baton's other keys in a group shard are written at any level, and builds that do not know one ignore it:

| Prefix | Holds |
|---|---|
| `ff05` | KIP-848 members' latest joins |
| `ff08` to `ff0a` | What a classic group has become since Kafka's last record of it. They are void once that record has changed |
| `ff0b` | Where partitions ended when a generation of a group began, and whose members are known to have started there. It is void in any other generation |
| `ff0c` | KIP-848 members that were just evicted |
| `ff0d` | That the shard has yet to collect its groups after `abandon` or `recover` |
