# Stock clients, library by library

[The manual](../docs/clients.md) says what an application sees. This entry has how each library is sent to another node, and the record of one run of the
client test. [Holding, forwarding and shedding clients](shedding-clients.md) and [silent nodes](silent-nodes.md) have the options that were tried.

## When a partition moves

The old leader, or a group's old coordinator, goes on answering, and then sends each client on, at a random time in the range. Code 6 is `NOT_LEADER_OR_FOLLOWER`.

| Client | After the change | How |
|---|---|---|
| Consumer, or offset look-up | 0.1 to 0.5 s, or at once below Fetch v11 | Code 6, with the new leader's address from Fetch v16 |
| Idempotent producer from Produce v10, such as Java 4 | 0.1 to 4.1 s | Code 6 with the new leader's address, if possible while it has no other request in flight. Java logs a warning and resends at once |
| Sarama or franz-go producer | 0.1 to 4.1 s | Code 6. Both retry in order |
| Any other producer that names its library, such as librdkafka | 0.1 to 3.5 s | It is throttled for 100 ms, and its connection is closed once all has been answered |
| kafka-python producer | 1 to 3.5 s | It discards an answer that comes with a close. So it is throttled for 1.4 s, and closed after 1 s of silence, or [prompted](bugs/paused-kafka-python-doubles-in-move.md) to close without idempotence. It is prompted if it comes back and sleeps |
| kafkajs, kafka-go or unknown producer | Its own metadata refresh | It is forwarded until then |
| Group member | Once the new coordinator serves, and within about 10 s | `NOT_COORDINATOR` to a heartbeat. A classic Java member that commits is closed between two commits instead, for which a node that answers late waits up to a minute. The connection that kafka-python or a KIP-848 Java member keeps is closed a second later |
| Consumer that uses `assign` | Only when the node is leaving | `NOT_COORDINATOR` to a commit, which is stored all the same |

A library is known by its name in ApiVersions, or else by its default client id, or by what it leaves in a batch's unused fields. An old Sarama's consumer is known by its requests' versions. For 10 s after a node
gains a partition, each connection's first batch without sequence numbers waits 100 ms there, so as not to overtake forwarded ones.

A node that is being drained or moved away from also closes the connections that [still depend on it](../docs/migration.md#what-retire-checks). It logs those that are left after 10 s.

| The node | Closes | At most, each second |
|---|---|---|
| Still leads something | Those of Java, librdkafka and other named libraries that have been idle for 2.5 to 3.5 s, use no group, and last wrote to no partition that is still here | A 60th of its connections, or 16 |
| Leads nothing | Any after 2.5 to 8 s, or a busy classic member's after 17 s, or 66 s if it may yet be closed between commits. kafkajs, kafka-python, kafka-go and unknown libraries only when idle, and Sarama never | A tenth, or 100 |

A node that is cut off from its cluster closes all client connections.

## When a node falls silent

Every other node refuses one request on each connection of these clients.

| Client | Freed by | Cost to such a client that did not use the node |
|---|---|---|
| Java or librdkafka consumer | The refresh | A new fetch session, or librdkafka's 500 ms backoff |
| Idempotent librdkafka producer, from 2.10 | The refresh, which no longer lists the node | One retry |
| Idempotent Java producer, from 4.0 | `REBOOTSTRAP_REQUIRED`. It is first given a connection to a live node as its node -1, so it needs no bootstrap address | One retry. If the node led any partition of its topics, it also reconnects, and pauses for 0.1 to 0.4 s |

For that, a Java 4 client's unused bootstrap connections are always closed, about a second after its start.

## Results

[`scripts/clients table --publish`](../docs/testing.md#stock-clients) writes these tables. Each client sends 100 messages a second to six partitions, one in twelve of them
scheduled, and reads them in a group of two. It knows only the old cluster, of 3 nodes; the new one has 5. Nodes and clients share one busy virtual machine.

The steps are `steady`, with no change; `turn`, a slow move that is paused and taken back; a `move`, and `back`; a rolling `upgrade`; `retire`, which switches the
old nodes off; a [`signpost`](../docs/migration.md#the-signpost) at their addresses; a `kill` of one node; and a `freeze` of one for 35 s, which only some clients were using. A wait counts from the
intended time of the send. A notice is a lost connection that a library reports only for information.

<!-- results -->
Measured without Sarama 1.45, on 10 of 32 cores, at a load average of 54.

Counts, as in calm / under faults:

| Client | Acknowledged | Lost | Stored twice | Errors | Notices | Rejoins | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| java-4.4 | 47,184 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| java-4.4-kip-848 | 47,184 | 0 / 0 | 0 / 0 | 0 / 2 | 0 / 0 | 0 / 0 | kept |
| java-4.4-async | 47,994 | 0 / 0 | 0 / 2 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| java-4.4-assign | 46,872 | 0 / 0 | 0 / 0 | 8 / 4 | 0 / 0 | 0 / 0 | kept, but for asynchronous commits |
| java-2.8 | 47,172 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| java-2.8-idempotent | 47,808 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| librdkafka-2.14 | 46,875 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 4 | 0 / 0 | kept |
| librdkafka-2.14-idempotent | 47,106 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 5 | 0 / 0 | kept |
| librdkafka-2.14-kip-848 | 46,953 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 0 | kept |
| librdkafka-2.14-async | 46,701 | 0 / 0 | 0 / 0 | 7 / 0 | 0 / 2 | 0 / 0 | kept, but for asynchronous commits |
| librdkafka-2.14-assign | 47,760 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 6 | 0 / 0 | kept |
| librdkafka-2.14-assign-async | 47,172 | 0 / 0 | 0 / 0 | 0 / 24 | 0 / 0 | 0 / 0 | kept |
| librdkafka-1.9 | 47,016 | 0 / 0 | 0 / 0 | 0 / 0 | 24 / 14 | 0 / 0 | kept |
| librdkafka-1.9-idempotent | 47,139 | 0 / 0 | 0 / 0 | 0 / 0 | 27 / 10 | 0 / 0 | kept |
| kafka-python-2.3 | 47,706 | 0 / 0 | 0 / 0 | 0 / 8 | 0 / 0 | 0 / 4 | kept |
| kafka-python-2.3-idempotent | 47,181 | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 0 | 0 / 0 | kept, but for asynchronous commits |
| kafkajs-2.2 | 47,115 | 0 / 1 | 0 / 0 | 0 / 0 | 0 / 0 | 28 / 5 | kept, but for the library's retries |
| kafkajs-2.2-idempotent | 47,889 | 0 / 1 | 0 / 1 | 0 / 0 | 0 / 0 | 32 / 6 | kept, but for the library's retries |
| sarama-1.50 | 46,587 | 0 / 0 | 0 / 1 | 0 / 0 | 8 / 2 | 0 / 0 | kept |
| sarama-1.50-idempotent | 46,710 | 0 / 0 | 0 / 0 | 0 / 0 | 6 / 2 | 0 / 0 | kept |
| kafka-go-0.4 | 46,704 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 8 / 0 | kept |

Worst wait in ms, for an acknowledgement / for delivery:

| Client | steady | turn | move | back | upgrade | retire | signpost | kill | freeze |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| java-4.4 | 695 / 724 | 650 / 1,115 | 567 / 587 | 490 / 674 | 296 / 296 | 59 / 55 | 24 / 24 | 739 / 739 | 1,667 / 1,668 |
| java-4.4-kip-848 | 476 / 547 | 397 / 473 | 519 / 575 | 645 / 676 | 292 / 296 | 40 / 42 | 34 / 36 | 752 / 753 | 1,197 / 1,071 |
| java-4.4-async | 404 / 550 | 1,360 / 1,271 | 1,639 / 1,638 | 1,554 / 1,637 | 2,179 / 2,181 | 54 / 65 | 34 / 35 | 2,789 / 2,790 | 30,040 / 29,991 |
| java-4.4-assign | 484 / 555 | 516 / 540 | 666 / 674 | 564 / 782 | 241 / 277 | 59 / 74 | 19 / 20 | 610 / 611 | 1,621 / 1,622 |
| java-2.8 | 656 / 888 | 1,448 / 1,089 | 1,876 / 1,270 | 1,890 / 1,864 | 1,479 / 1,482 | 56 / 55 | 28 / 29 | 1,167 / 1,167 | 30,124 / 30,124 |
| java-2.8-idempotent | 709 / 706 | 453 / 508 | 642 / 980 | 548 / 790 | 282 / 286 | 45 / 61 | 33 / 33 | 180 / 185 | 30,148 / 30,150 |
| librdkafka-2.14 | 284 / 279 | 458 / 448 | 706 / 604 | 918 / 925 | 495 / 485 | 43 / 53 | 30 / 32 | 552 / 1,439 | 35,245 / 35,245 |
| librdkafka-2.14-idempotent | 340 / 301 | 417 / 432 | 661 / 689 | 714 / 710 | 273 / 283 | 46 / 51 | 29 / 29 | 612 / 1,617 | 982 / 1,024 |
| librdkafka-2.14-kip-848 | 286 / 310 | 424 / 425 | 767 / 693 | 490 / 482 | 265 / 263 | 42 / 104 | 28 / 28 | 181 / 103 | 990 / 1,168 |
| librdkafka-2.14-async | 256 / 272 | 547 / 604 | 1,140 / 1,158 | 510 / 599 | 289 / 294 | 62 / 76 | 33 / 34 | 1,507 / 1,507 | 907 / 907 |
| librdkafka-2.14-assign | 325 / 229 | 467 / 489 | 635 / 680 | 681 / 654 | 259 / 269 | 62 / 61 | 35 / 35 | 1,580 / 1,580 | 956 / 1,322 |
| librdkafka-2.14-assign-async | 227 / 231 | 584 / 582 | 711 / 749 | 620 / 581 | 301 / 297 | 57 / 57 | 36 / 35 | 75 / 80 | 939 / 940 |
| librdkafka-1.9 | 249 / 294 | 411 / 476 | 667 / 700 | 595 / 824 | 470 / 563 | 68 / 69 | 30 / 31 | 543 / 544 | 35,109 / 34,936 |
| librdkafka-1.9-idempotent | 294 / 299 | 428 / 448 | 1,481 / 1,500 | 538 / 881 | 255 / 597 | 62 / 71 | 30 / 33 | 769 / 769 | 35,024 / 34,999 |
| kafka-python-2.3 | 577 / 732 | 902 / 999 | 2,082 / 2,137 | 2,723 / 2,692 | 1,509 / 1,507 | 66 / 315 | 27 / 261 | 2,359 / 2,180 | 30,108 / 54,019 |
| kafka-python-2.3-idempotent | 464 / 746 | 765 / 976 | 2,111 / 2,193 | 1,410 / 1,603 | 1,440 / 1,481 | 96 / 355 | 32 / 205 | 1,382 / 1,483 | 30,114 / 35,106 |
| kafkajs-2.2 | 1,336 / 2,337 | 829 / 1,571 | 1,091 / 8,001 | 958 / 6,116 | 287 / 6,432 | 38 / 93 | 23 / 40 | 167 / 4,929 | 30,397 / 30,442 |
| kafkajs-2.2-idempotent | 1,060 / 2,387 | 924 / 1,609 | 859 / 11,030 | 550 / 8,376 | 279 / 6,625 | 63 / 75 | 29 / 41 | 902 / 5,028 | 30,425 / 134,290 |
| sarama-1.50 | 312 / 340 | 526 / 526 | 861 / 2,837 | 628 / 2,462 | 521 / 4,527 | 60 / 108 | 30 / 30 | 236 / 2,514 | 3,115 / 35,252 |
| sarama-1.50-idempotent | 294 / 352 | 562 / 562 | 732 / 2,643 | 505 / 2,431 | 268 / 4,403 | 51 / 51 | 30 / 31 | 280 / 2,921 | 1,001 / 32,064 |
| kafka-go-0.4 | 1,030 / 1,031 | 700 / 700 | 948 / 2,564 | 426 / 1,963 | 286 / 1,170 | 84 / 103 | 30 / 31 | 3,584 / 3,584 | 10,213 / 10,213 |
<!-- end -->

Settings are the libraries' defaults, but for what a name says. Only Java 4.4 is idempotent by default, and not in `-async`. librdkafka's `-kip-848`, `-assign` and `-async`
are idempotent too. Java's commit asynchronously. kafka-go's writer has `RequireAll` and a `BatchTimeout` of 5 ms, and kafkajs's `metadataMaxAge` is 3 s.

### Other runs of this release

All had the same ten cores, which one run keeps 65 to 95% busy. The run above is the only one that passed.

| Run | Verdict |
|---|---|
| `table --secure` | 19 of 20 clients passed, Sarama 1.45 among them. One kafka-python driver [crashed](bugs/H9-kafka-python-hangs-in-login.md) |
| `table`, in its second half beside the next | It found [two](bugs/stop-drops-answers.md) [bugs](bugs/waking-close-reorders-kafka-python.md) that are now fixed, and [two](bugs/librdkafka-commit-waits-once.md) that are [open](bugs/leaderless-partition-reorders.md). With the cores full, writes waited up to 12 s, and 8 commits of Java's KIP-848 members and kafka-python failed |
| `faults --seed 7`, before those fixes | With the cores full, 9 of 22 clients waited over 3 s. All other checks held |

## Details that the manual leaves out

These are as of 0.11.0.

### What each library does

| Client | Behaviour | What to do |
|---|---|---|
| A consumer that does not poll for minutes, such as Kafka Streams' restore consumer | Each drain waits 90 s for it, and `retire` [only so long](../docs/migration.md#clients-that-hold-it-up). Java before 4.0 would then never find the new cluster | Leave [a signpost](../docs/migration.md#the-signpost) |
| librdkafka admin client that polls or resets groups | It keeps to its first coordinator until it fails to connect, so a leaving node turns away its address and client id for up to 12 s, unless it keeps dialling. A client that calls rarely can miss this, and its calls can then time out. One that never pauses can have a call fail | Give it its own `client.id`. If it calls less often than every 10 s, use a new client for each call |
| librdkafka admin client that lists offsets or deletes records | It caches leaders for `metadata.max.age.ms`, so a leaving node closes it, and names the new ones when it comes back. One that calls rarely can miss this, and then gets `_NOENT` until that cache expires. **When a request of `list_offsets` fails, as in a crash, it reports offset -1001 with no error** | The same, and take a negative offset for a failure |
| librdkafka with `assign` | Its commits look like an admin client's, so they are forwarded. A leaving node then closes it, and turns away its address and client id for 0.3 s, or like that client's if it commits there again. A drain takes about 10 s longer, and up to 80 s if its commits have been a minute apart | |
| Java 4.0 to 4.3 admin client | It waits for a partition's former leader to be listed. So a request for brokers alone also gets the ids of retired and decommissioned nodes, at live nodes' addresses. While a former leader is down or drained, `listOffsets` and `deleteRecords` wait for it, as on Kafka | Use 4.4 |
| | Baton never refuses or closes it, so **`retire` and each drain wait up to 6 minutes** for its metadata refresh. Without idempotence, its Metadata omits the nodes that no longer lead anything, so that it leaves them | Lower `metadataMaxAge`. Drain before you stop a node |
| kafkajs consumer | It follows a change by [rejoining its group](../docs/clients.md#when-a-member-must-rejoin). It goes on trying a coordinator that was killed | |
| | It retries each failed `commitOffsets` by itself, so calls that overlap come again in any order. Baton [refuses the older ones](../docs/kafka-compatibility.md#seeking-back-just-after-a-change) if newer ones follow. Across a rebalance, an older one is stored | Await each commit |
| Sarama consumer | It waits 2 s for each partition that moves, and follows its coordinator at its next commit. A group member that commits nothing for 10 s of a drain, or 60 s of a move, [may have to rejoin](../docs/clients.md#when-a-member-must-rejoin) | Lower `Consumer.Retry.Backoff` |
| Sarama, after a node has stopped | It notices only when it next uses that connection. `Consume` can then return `EOF`, and a producer without idempotence can reorder | Call `Consume` again |
| Sarama producer before 1.50 | A refusal or a close can reorder its batches in flight, or with idempotence leave its sequence numbers wrong for good, so it is forwarded. A drain or `retire` waits up to 6 minutes. It sends one without idempotence on in a lull, and messages sent at that instant can still change places | Upgrade it, or restart it before a drain or `retire` ends |
| Sarama with `NoResponse`, franz-go with `NoAck` | No answer can send it on, so it is forwarded. A drain waits 90 s for Sarama, and **up to 6 minutes** for franz-go's metadata refresh. If its node stops sooner, it loses the writes that are on their way | Ask for acknowledgements, restart it during a drain, or lower franz-go's `MetadataMaxAge` |
| kafka-python producer without idempotence | It logs "Protocol out of sync" when it is [sent on](../docs/clients.md#order-without-idempotence). If it is paused just then, its next send can wait 30 s, or 2 minutes after a longer pause. If its node stops meanwhile, it can store batches twice | Ignore the warning. Turn idempotence on |
| kafka-python 2.0 producer | It does not retry by default. A drain waits up to 6 minutes for a busy one's metadata refresh, or 90 s if it has a `client_id` of its own | Upgrade it, or set `retries` |
| kafka-python consumer | Its threads can race in a SASL login. It then throws, hangs until Baton closes the connection after 3 s, or with TLS can crash | Restart a group member that has thrown or crashed |
