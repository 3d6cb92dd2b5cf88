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
| kafka-python producer | 1 to 3.5 s | It discards an answer that comes with a close. So it is throttled for 1.4 s, and closed after 1 s of silence, or [prompted](bug-paused-kafka-python-doubles-in-move.md) to close without idempotence. It is prompted if it comes back and sleeps |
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
Measured on 32 cores, at a load average of 65.

Counts, as before / after the first fault:

| Client | Acknowledged | Lost | Stored twice | Errors | Notices | Rejoins | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| java-4.4 | 39,792 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| java-4.4-kip-848 | 40,140 | 0 / 0 | 0 / 0 | 0 / 2 | 0 / 0 | 0 / 0 | kept |
| java-4.4-async | 39,240 | 0 / 0 | 0 / 0 | 0 / 113 | 0 / 0 | 0 / 0 | kept |
| java-4.4-assign | 38,970 | 0 / 0 | 0 / 0 | 8 / 4 | 0 / 0 | 0 / 0 | kept, but for asynchronous commits |
| java-2.8 | 39,510 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| java-2.8-idempotent | 38,790 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| librdkafka-2.14 | 39,129 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 6 | 0 / 0 | kept |
| librdkafka-2.14-idempotent | 39,213 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 6 | 0 / 0 | kept |
| librdkafka-2.14-kip-848 | 39,507 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 3 | 0 / 0 | kept |
| librdkafka-2.14-async | 39,045 | 0 / 0 | 0 / 0 | 1 / 0 | 0 / 4 | 0 / 0 | kept, but for asynchronous commits |
| librdkafka-2.14-assign | 38,778 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 7 | 0 / 0 | kept |
| librdkafka-1.9 | 39,336 | 0 / 0 | 0 / 0 | 0 / 4 | 18 / 23 | 0 / 0 | kept |
| librdkafka-1.9-idempotent | 39,504 | 0 / 0 | 0 / 0 | 0 / 0 | 19 / 14 | 0 / 0 | kept |
| kafka-python-2.3 | 39,081 | 0 / 0 | 0 / 12 | 0 / 6 | 0 / 0 | 0 / 2 | kept |
| kafka-python-2.3-idempotent | 39,432 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | kept |
| kafkajs-2.2 | 38,853 | 0 / 0 | 0 / 2 | 0 / 0 | 0 / 0 | 18 / 3 | kept |
| kafkajs-2.2-idempotent | 39,036 | 0 / 2 | 0 / 0 | 0 / 0 | 0 / 0 | 30 / 7 | kept, but for the library's retries |
| sarama-1.45 | 38,382 | 0 / 0 | 0 / 488 | 2 / 0 | 19 / 41 | 16 / 2 | kept, but for connections to stopped nodes |
| sarama-1.50 | 39,312 | 0 / 0 | 0 / 0 | 0 / 0 | 20 / 37 | 24 / 6 | kept |
| sarama-1.50-idempotent | 39,375 | 0 / 0 | 0 / 0 | 0 / 0 | 19 / 2 | 21 / 0 | kept |
| kafka-go-0.4 | 39,075 | 0 / 0 | 0 / 1 | 0 / 0 | 0 / 0 | 8 / 0 | kept |

Worst wait in ms, for an acknowledgement / for delivery:

| Client | steady | turn | move | back | upgrade | retire | signpost | kill | freeze |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| java-4.4 | 120 / 127 | 342 / 357 | 370 / 355 | 258 / 278 | 146 / 167 | 70 / 83 | 292 / 291 | 464 / 467 | 199 / 245 |
| java-4.4-kip-848 | 98 / 105 | 282 / 286 | 330 / 380 | 213 / 227 | 161 / 173 | 108 / 127 | 281 / 292 | 132 / 186 | 225 / 272 |
| java-4.4-async | 116 / 117 | 336 / 282 | 395 / 390 | 175 / 235 | 212 / 219 | 94 / 99 | 272 / 273 | 185 / 188 | 224 / 262 |
| java-4.4-assign | 114 / 143 | 313 / 314 | 340 / 433 | 221 / 227 | 157 / 169 | 112 / 114 | 271 / 278 | 415 / 416 | 186 / 278 |
| java-2.8 | 124 / 139 | 199 / 237 | 396 / 471 | 233 / 189 | 227 / 241 | 60 / 78 | 253 / 254 | 205 / 220 | 211 / 29,849 |
| java-2.8-idempotent | 191 / 206 | 264 / 288 | 361 / 448 | 229 / 252 | 134 / 157 | 110 / 118 | 242 / 245 | 195 / 202 | 276 / 329 |
| librdkafka-2.14 | 124 / 119 | 222 / 240 | 460 / 459 | 186 / 205 | 148 / 165 | 119 / 118 | 266 / 270 | 1,950 / 1,947 | 192 / 468 |
| librdkafka-2.14-idempotent | 104 / 102 | 207 / 217 | 493 / 526 | 247 / 231 | 205 / 205 | 101 / 107 | 287 / 298 | 1,859 / 1,863 | 170 / 514 |
| librdkafka-2.14-kip-848 | 96 / 98 | 348 / 345 | 366 / 383 | 289 / 299 | 148 / 146 | 111 / 113 | 293 / 287 | 2,014 / 2,097 | 227 / 488 |
| librdkafka-2.14-async | 127 / 131 | 203 / 326 | 397 / 359 | 196 / 192 | 165 / 168 | 85 / 82 | 265 / 267 | 1,425 / 1,426 | 280 / 511 |
| librdkafka-2.14-assign | 117 / 108 | 158 / 171 | 1,065 / 1,066 | 234 / 258 | 174 / 182 | 90 / 109 | 260 / 259 | 1,872 / 1,988 | 191 / 514 |
| librdkafka-1.9 | 101 / 101 | 181 / 186 | 372 / 656 | 200 / 677 | 179 / 546 | 85 / 102 | 295 / 289 | 988 / 983 | 167 / 526 |
| librdkafka-1.9-idempotent | 106 / 106 | 231 / 218 | 419 / 737 | 169 / 646 | 122 / 603 | 106 / 118 | 290 / 291 | 157 / 496 | 35,130 / 35,062 |
| kafka-python-2.3 | 258 / 298 | 592 / 595 | 1,406 / 1,449 | 1,387 / 1,411 | 1,436 / 1,463 | 156 / 231 | 256 / 364 | 1,402 / 1,420 | 30,312 / 35,148 |
| kafka-python-2.3-idempotent | 215 / 279 | 941 / 1,007 | 1,511 / 1,511 | 1,356 / 1,369 | 1,275 / 1,286 | 239 / 312 | 303 / 339 | 1,274 / 1,307 | 30,126 / 35,207 |
| kafkajs-2.2 | 239 / 497 | 579 / 902 | 1,099 / 4,490 | 227 / 13,241 | 222 / 4,884 | 90 / 195 | 249 / 312 | 1,114 / 5,031 | 36,051 / 39,501 |
| kafkajs-2.2-idempotent | 228 / 375 | 600 / 1,065 | 429 / 10,321 | 182 / 9,300 | 236 / 15,732 | 249 / 302 | 263 / 271 | 1,079 / 5,990 | 30,464 / 35,812 |
| sarama-1.45 | 104 / 104 | 182 / 182 | 428 / 5,050 | 244 / 1,155 | 370 / 4,276 | 113 / 113 | 267 / 285 | 279 / 2,605 | 35,065 / 35,899 |
| sarama-1.50 | 151 / 119 | 245 / 266 | 514 / 1,670 | 238 / 2,751 | 336 / 4,610 | 77 / 81 | 280 / 280 | 269 / 3,222 | 115 / 839 |
| sarama-1.50-idempotent | 156 / 116 | 301 / 319 | 359 / 6,349 | 144 / 5,916 | 241 / 5,881 | 63 / 63 | 278 / 281 | 254 / 2,373 | 35,003 / 34,932 |
| kafka-go-0.4 | 134 / 134 | 271 / 291 | 323 / 347 | 244 / 338 | 229 / 282 | 86 / 86 | 223 / 279 | 163 / 227 | 15,514 / 15,511 |
<!-- end -->

Settings are the libraries' defaults, but for what a name says. Only Java 4.4 is idempotent by default, and not in `-async`. librdkafka's `-kip-848`, `-assign` and `-async`
are idempotent too. Java's commit asynchronously. kafka-go's writer has `RequireAll` and a `BatchTimeout` of 5 ms, and kafkajs's `metadataMaxAge` is 3 s.
