# What monitoring may cost

## The problem

Almost every request holds one record, so whatever is measured for each one shows in the result. An idle node should stay small, and a
page that shows 24,000 partitions must not hold up the one thread that runs the protocol.

| Choice | Instead of | Why |
|---|---|---|
| Plain counts in fixed buckets, which Micrometer reads at a scrape | Micrometer's timers | A record took 2 to 7 ns against 103 to 105 ns, in four rounds of a plain loop. The same counts also travel to the page |
| Micrometer is loaded by the first scrape | Loading it at the start | The first scrape took 100 to 130 ms and added 3 to 8 MB, on two nodes |
| Nodes are asked for their figures while a page is open | Figures in every heartbeat | Heartbeats ride on every envelope, watched or not |
| The loop counts 250 partitions a turn, into 2 bytes each | `/v1/partitions` | At 24,000 partitions that is 3.4 MB, and each call held a probe for 12 to 24 ms. The summary is 81 kB |
| Seal to open by a wall-clock stamp in the next leg | One clock, on the old leader | That would add the way back, and up to 10 ms for which routes are batched, to a figure whose target is 20 ms. The stamp also gives every node the time that the route took to reach it |
| Groups and topics at `/v1/metrics`, behind a secret | Labels on `/metrics` | That path needs no secret because it holds no names, and existing scrapers would have got up to 100 times the series |
| A topic's bytes written are its histories' growth between scrapes | A count in the produce path | No message pays. The price is up to one scrape's worth of error at a change of leader |
| Retention used, as a ratio by chunk | Seconds until a record is lost | A limit in bytes has no deadline without a rate. The ratio covers both limits, and is 1 exactly when the chunk may go |
| Each client loop has its own counters of answers, which a scrape sums | Shared counters | No thread writes another's. Counting a fetch took 9 to 13 ns of CPU and allocated nothing, in eight rounds of a plain loop on a busy machine |
| An answer counts once for each distinct error | Once for each partition | One wide fetch would look like thousands of failures |
| Error codes in Kafka's generated classes are found by reflection | Parsing the answer again for Kafka's `errorCounts` | That allocated 5 MB for a Metadata answer of 24,000 partitions, against 8 kB |

## The whole wait

The page once showed 3 ms while applications waited 30 s. It timed a batch from its admission, and only once it was answered. Flow control makes that worse, as it moves the wait into sockets and producers.

| Choice | Instead of | Why |
|---|---|---|
| While a write is held back, marks of how far its stream has arrived, four times a second (`WaitingWrites`) | The age of the connection's backlog | A producer that always has a request ready would seem to wait for ever. The marks err on the short side, and cost a system call only if bytes lie in the kernel |
| The longest wait of the last seconds | A second histogram | A histogram counts a wait only when it ends, and producers that wait send few requests. A write pays two looks at the clock, and allocates nothing |
| The age of records by their timestamps, ignoring those over 5 minutes | That age less the connection's least, which cancels a clock's error | After a handoff or a timeout, a connection's first batch is already old. So the age is called what it is, and alerts only while a resource is short |
| The wait, the age and two notes in every envelope | Asking nodes, as for the page's other figures | A node that is short of CPU does not answer in time. All but the wait, which was there, are absent while there is room |

Three nodes, the bench's eight stock producers and a browser shared four cores. Each node's ration lasted 34 s, and each row is one run.

| Ration of each node | Bench's longest acknowledgement | Longest wait shown | Age of records shown | Shown as short |
|---|---|---|---|---|
| 1.5 MB a second of disk, under 4,000 messages a second | 29.1 s | 17.8 s | 28.9 s | Disk, after 7 to 10 s |
| 0.2 cores, under 12,000 | 11.6 s | 2.5 s | 11.3 s | CPU, within 4 s |

So even the whole wait at the node can be a fifth of the application's, and only the age of records comes near it.

## Wrong guesses

- **That a node's room could be shown as it is measured.** With too little CPU all three nodes were also "short of network", as a late loop lengthens round trips. The status now names only the CPU then.
- **That the page could borrow `move status` as it was.** Each call held the loop for some 12 ms at 24,000 partitions. It now works in
  slices too.
- **That forwarded requests show clients left behind by a move.** A steady cluster forwarded 60 a second from one node: a group's
  commits go from its coordinator to each partition's leader. Producers' batches now have a count of their own.
- **That a sample of unavailable partitions is zero in a healthy move.** A few are always sealed. The example alert subtracts them.
- **That one p99 over all nodes would show slow writes.** With two of a target's three nodes paused, the third had a p99 of 3 s and the realm
  one of 30 ms: producers that wait send few batches. The page and the alert now go node by node.
- **That reflection would be cheap beside encoding.** On that Metadata answer it took 2.6 to 4.7 ms of CPU, encoding 1.3 to 5.9 ms, and
  parsing again 2.4 to 5.7 ms. So Metadata has a plain loop of its own, which took 0.05 to 0.06 ms.

## Details that the manual leaves out

These are as of 0.11.0.

### What each figure covers

| They say | Metric | Meaning |
|---|---|---|
| Writes wait (from 1 s) | `baton_write_longest_wait_seconds` | The longest time from a write's bytes reaching the node's socket until its answer. It shows while it lasts, also for bytes that the node has not read, and can be 0.25 s short. A quota's delay does not count |
| Records are old when stored (from 3 s, under strain) | `baton_record_age_seconds` | The longest time from a batch's own timestamp until its answer, or 0 under 1 s |
| Short of CPU, disk speed or network | `baton_spare_ratio` | What is spare of the `loop`, `disk` and `link`. At 0 it is [short](../docs/limits.md#background-work). A short loop makes the link look short too, so the status then names only the CPU |
| Background work is slowed | `baton_background_yields` | 1 while copies, checks, compaction or merges are held back for a resource that is short |
| Members are out of sync, or former members and standbys are behind | `baton_replicas_lagging` | The node's replicas that lag, or lack history that no handoff is copying, by `role`: `member` or `former_or_standby` |
| Standbys are so many seconds and records behind (from 1.5 s) | `baton_hold_lag_seconds`, `baton_hold_lag_records` | The [lag of a hold](../docs/migration.md#the-hold), for the whole realm, so take the `max`. `baton_hold_partitions_unmeasured` counts those that it leaves out |
| Handoffs wait | `baton_realm_handoffs_held_up` | Clusters whose next handoffs wait for a node. The status names it, and what it has to spare |

Applications can wait far longer than any node sees, as a producer sends only a few requests at a time and keeps the rest. Only the age of records shows that.
It is as true as producers' clocks and timestamps: a replay looks like a wait, and batches over 5 minutes old are ignored.

Buckets run from 0.25 ms to 10 s, but all except the journal's are measured in whole milliseconds. The two from a seal
compare two nodes' wall clocks.

| Metric | Meaning |
|---|---|
| `baton_fetches_total`, `baton_fetched_bytes_total` | Consumers' fetches that this node served, empty ones too, and the bytes of their batches, compressed as stored |
| `baton_responses_total` | Answers, by Kafka's names for the `api` and the `error`, such as `Fetch` and `OFFSET_OUT_OF_RANGE`. An answer counts once under each distinct error in it, however many partitions have that error, or else under `NONE` |
| `baton_throttles_total` | Requests and connections that went over a [quota](../docs/limits.md#quotas), by `quota`. The log names some of their clients |
| `baton_failed_logins_total` | SASL logins refused for their credentials or mechanism. Failed TLS handshakes and the admin port are not counted |

A request with no answer is not counted: a write with `acks=0`, or one whose connection closes first. A series of
`baton_responses_total` appears with its first answer, so `rate` misses those before its first scrape. Some errors are
routine, such as `MEMBER_ID_REQUIRED` when a consumer joins and `NOT_LEADER_OR_FOLLOWER` in a move.

A node whose protocol loop is stuck still answers a scrape, after 2 s: `baton_ready` is 0, and the gauges that need the
loop are NaN.

### Every field of the admin API's answers

| Request | Body | Effect |
|---|---|---|
| `POST /v1/init` | optionally `autoCreateTopics`, or `adopt`: `bootstrap.servers`, `bootstrap.controllers`, `super.users` and `properties.file` | Only the first of `seeds` accepts it, once all seeds are connected |
| `GET /v1/audit` | | `confirmed`, and `actions` of `timeMs`, `operator`, `host`, `node`, `request`, `body`, `outcome`, `reason`, `attempts` and `firstTimeMs` |
| `GET /v1/users` | | Each user's `name`, `superUser`, `mechanisms`, and whether it is `blocked` in the answering node's cluster |
| `POST /v1/nodes/decommission` | `{"nodes": [1001]}` | 200 only when they may be switched off for good. With `"step": "begin"`, 200 once they are leaving. Then repeat `"step": "finish"`, which an undrain calls off |

| Field | Meaning |
|---|---|
| `node`, `stage` | The node that answered, and its stage: `starting`, `admitted`, `serving`, `retired`, or `lapsed` while it has no [lease](../docs/security.md#the-lease). |
| `clusters` | For each: `name`, `store`, `retired`, `controller` (a node id, or 0), `nodes`, and `handoffsWaitFor`, which is empty unless they wait for a node. |
| `clusters[].nodes` | For each: `id`, `zone`, `kafka`, `admin`, `stage` (or `down`), `leads`, `seats`, `build` and `maxFeatureLevel`. `duty` is empty, `draining`, `drained`, `leaving` or `removed`. `slow` is empty, or says why the node is [slow](../docs/architecture.md#slow-nodes). |
| `clusters[].nodes[].load` | Its [waits and room](../docs/monitoring.md#waits-and-room): `writeWaitMs`, `recordAgeMs`, `shortOf` (any of `loop`, `disk` and `link`), `backgroundYields`, `laggingSeats` and `laggingCopies`. |
| `featureLevel`, `topics`, `partitions`, `scheduled` | The realm's level, and counts of users' topics, partitions and pending scheduled messages. |
| `unavailable` | Partitions with no serving leader, with fewer members up than their `min.insync.replicas`, refusing records for full disks, or sealed for over 2 s, internal ones included. |
| `degraded` | Partitions with a member that is down, missing, or has yet to catch up. |
| `moving` | Partitions in a healthy handoff. |
| `hold` | Null without standbys. The `partitions` that have them, their [lag](../docs/migration.md#the-hold) in `ms` and `records`, and the `unknownPartitions` that it leaves out. |
| `problems` | The first 100 unavailable or degraded partitions, and stranded `clients`: `partition`, `cause`, and `remedy`, which is empty if Baton needs no help. |

Each element of `partitions` has its `name`, `cluster`, `leg`, `members`, `leader`, `leaderEpoch`, its `phase` in the
latest move, and its `weight`, which is its load. `planned` has the nodes of its next leg, and `former` those that still
hold records of earlier ones.

| Field | Meaning |
|---|---|
| `id`, `from`, `to`, `startedMs`, `state` | The move, which is `running`, `paused` or `cancelled`. |
| `confirmed` | `false` if the catalog was out of reach, so that a later move may exist. |
| `planned`, `shadowing`, `sealed`, `draining`, `held`, `released` | The partitions in each phase, internal ones included. `counts` splits them into `users`, `internal` and `alreadyThere`. |
| `wayBack` | The `partitions` that going back would return, `bytesToCopy` (-1 if not known), `heldPartitions`, `heldBytes`, any `obstacle`, and the `lag`, which is the status's `hold`. |
| `onKafka` | While Baton is a client of Kafka: the `topics` that are written directly there, and the `groups` that have members there. |
| `unsettled` | The partitions that may still change cluster. A pause or a cancel holds once this is 0. |
| `gate` | Why a running move has paused by itself, or empty. |
| `terms` | The options in force, and `back` for a move that undoes a wave. |
| `progress` | `handoffsPerSecond`, `copyBytesPerSecond`, `copiedBytes`, `bytesLeft`, `secondsLeft` (-1 while it is held up), and `waitsFor`: the node and resource that the next handoffs wait for, if any. `link` has `roundTripMs`, `leastRoundTripMs`, and in bytes a second what nodes send `toTarget` and `toSource`, and their `limit`. |
| `stuck`, `nodesDown` | What holds the move up, each with `phase`, `cause`, `remedy`, `sinceMs`, `count` and `partitions`, and the nodes that are down. |

| Record | Fields |
|---|---|
| Plan | `from`, `to`, `hold`, `partitions`, `counts`, `bytes`, `replicaBytes`, `handoffSeconds`, `seconds`, `limitedBy`; `topics` of `name`, `partitions`, `of` and `bytes`; `checks` of `name`, `result` and `detail`; `clients` of `software`, `connections`, `example`, `risk`, `clientIds` (the first 1,000) and `moreClientIds` |
| Report, verification | `madeAt`, `depth`, `verdict`, `bytesRead`, `totals` for each direction, `unmoved` counts by cluster, operators' `actions`, `stranded` clients, and `partitions` |
| Partition | `name`, `verdict`, `flaws`, `cluster`, `leg`, `members`, `startOffset`, `endOffset`, `scheduled`, `bytesRead`, `handovers`, `target`, `expired`, and `groups` of `name`, `atSeal` and `now` |
| Handover | `leg`, `from`, `fromNodes`, `to`, `toNodes`, `sealOffset`, `source`, `scheduled`, and after `abandon`, `missed` |
| `missed`, also in the list of `abandon` | `records` that are lost for certain, `keptUntilMs` and `lastWordMs`, which are 0 if nothing is known. They speak of the log's end: `lacksEarlier` says that records before it are lost too |
| `source`, `target`, `expired` | `records`, `bytes`, `digest` |

`POST /v1/inspect` takes `depth` (`quick`, `moved` or `all`), `topics`, `bytesPerSecond`, a `run` number of your own,
and `after`. It answers with up to 1,000 `partitions`, the number `remaining`, and `next`, which is the following
request's `after`. A page is empty while a large partition is being read, and its `bytesAhead` and `bytesLeft` show the progress. Reading pauses 5 s after your last answer. A node runs eight inspections at once.

`state` is `none`, `running`, `halted`, `finished` or `cancelled`, and `cluster` and `build` are as they were asked for.
`done`, `wave` and `pending` are node ids, of which `wave` is the current restart set. `step` is its [step](../docs/operations.md#the-steps), and `reason` says why
it waits or has halted. `restart` lists the nodes to restart now, once each, with their `id`, `cluster`, `zone` and
`host`.
