# What the checkers excuse, beside Kafka

**Problem.** Any fault excused kafkajs's losses, and all doubles and disorder without idempotence, for its step and a minute more.
So the client test would have passed [the bug in short cuts](bugs/short-cut-loses-and-doubles.md). A model's audit of the tests found that.

## On Kafka

The client test's drivers ran on three brokers of Kafka 4.4.0, from `scripts/kafka-local`, on three busy cores. One run had 60 messages a second from each client, and all faults.
A second had 500, and only restarts, elections and kills. A cut dropped the packets between one broker and the others. Elections were of preferred leaders, after restarts or a kill.
The counts are of both runs, by the step in which a message was answered: **l**ost, **d**oubled, **o**ut of order.

| Producer | Pause of 5 s, 3 times | Cut of 5 s, 3 | Kill, 6 | Freeze of 35 s, 1 | Rolling restart, 4 | Elections, 10 |
|---|---|---|---|---|---|---|
| Java 4.4 without idempotence | | | 4 d, 66 o | 5 o | 156 d, 801 o | 15 d, 280 o |
| librdkafka 2.14 | | | 6 d, 10,174 o | | 12 d, 61,993 o | 11 d, 3,088 o |
| The same, idempotent | | | | | | 1 with no offset |
| kafka-python 2.3 | | | 2 l, 305 o | 4 o | 69 l, 395 o | 4 l, 184 o |
| kafkajs 2.2 | | | 246 l | 1 l | 219 l, 45 d | 5 l, 340 d |
| The same, idempotent | | | 21 l | 1 l | 308 l, 11 d | |
| Sarama 1.50 | | | 1 l, 1 o | 306 l, 1 o | 82 l | 24 l, 2 o |
| kafka-go 0.4 | | 18 d | 33 d | 4 d | 17 d | 12 d |

kafka-python and Sarama ask only the leader by default. Their losses are never excused on Baton. In the second run, librdkafka and kafka-go fell minutes behind, which blurs their steps.
No send failed in a short pause or cut. Commits failed in cuts, restarts and elections. kafkajs, Sarama and kafka-go rejoined in restarts and elections. A kill cost up to 14 s in the first run.

## Narrowed

| Check | It excused | It now excuses |
|---|---|---|
| kafkajs's losses and doubles, doubles and disorder without idempotence, librdkafka's missing offsets | Any fault, for its step and 60 s | No pause or cut of up to 7 s. A kill or restart until 5 s after the node is back, but longer for Sarama |
| Disorder | Every library without idempotence | Not kafka-go, nor what a broker has answered to kafkajs |
| Failed sends | Any fault | No short pause or cut |
| Errors and rejoins after a short pause or cut | Its step and 60 s | 5 s |
| Waits | All, from the first fault but a kill to the run's end | Only while that fault can show. Every lone kill has the limit |
| Reported offsets | A whole partition with a scheduled message | Messages that were in flight beside one |
| `scripts/faults waits` | All deliveries, and all writes but in kills and slowdowns | 33 s at a silent node, whose partitions must take fresh writes in 3 s. All else has 3 s |
| `scripts/faults transactions-move` | Any error in the warm-up | Only `CommitFailedException` there |
| `ReleasedHistoryIsRight` | Every garbled batch of a member that had ever found damage | Those that the damaged partition held at that time |

In `scripts/clients faults` a kill's excuse would cover most pauses and cuts, so it now begins with steps that have only those.
Baton passed `--steps steady,pause,cut,kill,upgrade,steady` with the same eight clients, in one run. Only the kill cost a message, of idempotent kafkajs.
kafka-go's deliveries waited 46 s in the cuts, which [has been fixed](bugs/cut-off-node-names-itself-coordinator.md).

Seeds 1 to 30 passed, of which two found damage. In one run of `transactions-move` the pipeline had no error, but the bench failed: a Java consumer
rejected every fetch for a minute. That build lacked "Give no Java consumer a rack in a leader hint", which fits. The run was not repeated.

The first run of `scripts/faults waits` under its new limits ended at the freeze, as a write of `FreshWriter` got no answer in 5 s. That write had no producer id, so the new leader held it for the 10 s in which
the silent one may still have its producer's earlier batches. No node can know that a producer is new, as a cut-off leader may have met it unseen. So the probe was wrong.
It now demands an idempotent write within 3 s, and a plain one within 13 s. After the freeze they took 0.9 and 10.8 s, and after the unplugging 0.8 and 10.6 s.
In that run, with eight nodes on three cores, one window of 18 failed: a delivery waited 3.5 s in the move with no fault, while a build ran on the same cores. A second run, with no build, passed.

## Kept, though these runs do not bear it out

| Excuse | Why |
|---|---|
| Sarama's `EOF` after a node has stopped | Kafka's restarts gave it failed sends and losses instead. It is [a known flaw](../docs/clients.md#what-to-know-of-each-client), and would fail CI now and then |
| Doubles of kafka-python, Sarama and kafkajs, and librdkafka's missing offsets, at a kill | Any retry of a stored batch does that, and six kills are few. No limit is set on the copies |
| Failed asynchronous commits, in the forms that CI runs | A starved node changes coordinators in any step |
| Loss of power, a wiped disk and a firewall | Not run on Kafka. They count as a freeze or a kill |
| The pipelines' 15 s and errors near faults, and the clients that are left out where nodes stop | Not run on Kafka |
| The bench's limits are options, and trials of faults set none | They run on busy machines. `waits` judges time |
| The simulator beyond the fault bound: no progress, torn transactions, revived nodes, two wrong clocks | Nothing more is promised there |

## Details that the manual leaves out

These are as of 0.11.0.

### Faults on real processes

`scripts/faults` breaks two linked clusters under the bench's load while partitions move. It kills, freezes and slows
nodes, drops their packets, fails their fsyncs, and fills, wipes or damages their disks. It needs `nft`, `ip`, `gcc`,
and root or unprivileged user namespaces.

```sh
scripts/faults list                          # the named scenarios
scripts/faults kill blackout-both            # some of them; `all` takes about two hours
scripts/faults random --minutes 60 --seed 1  # overlapping faults
scripts/faults random --retention-minutes 4  # the same, while records expire
scripts/faults transactions-move transactions  # an exactly-once pipeline with zombies: moved, then broken
scripts/faults waits --load depot            # fails on a wait of over 3 s, or at a silent node 33 s for open connections and 13 s for pipelined plain writes
```

A trial passes if the bench's checks hold, no send fails, each fault was felt, and the realm heals. A failed one keeps
its logs and disks under `$TMPDIR`: save them, since a seed does not fix the timing. Killing a process loses no written
page, so only the simulator shows that fsync is called when it should be.

### Stock clients

[Unmodified client libraries](../docs/clients.md) run side by side, and record what they sent and got back. A checker that
shares no code with Baton holds that record against the promises, and excuses only what a library's retries do.
A pause or cut of a few seconds excuses no failed, lost, doubled or reordered message. It needs `micromamba`, `apt-get`, `npm` and Node.js 20. `table` and `faults` judge waits. Each keeps seven to nine cores busy, and fails if it is short of them. They take about
25 minutes, since Sarama 1.45 can hold each drain for 6.

```sh
scripts/clients short                     # about 2 minutes
scripts/clients moves                     # no node stops, so also the clients that hold up a drain
scripts/clients table                     # moves, an upgrade and faults; also --secure and --publish
scripts/clients compacted                 # each library reads compacted topics through a move and back
scripts/clients adoption                  # from Apache Kafka, back, and from it again
scripts/clients table --transactions      # or another form: exactly-once pipelines, with aborts and zombies
scripts/clients faults /tmp/run --seed 7  # random faults, keeping the record
scripts/clients faults --steps dropped-move  # a move into a firewall; or rejected-move
scripts/clients check /tmp/run            # judges it again
```

### The comparison with Kafka

`scripts/compat compare` sends 40,000 seeded requests, at every version, to Baton and to one Kafka broker. It fails if
the differences are not exactly [those listed](../docs/kafka-compatibility.md#field-by-field). Its groups have one member, and
no request waits. It sends a batch again if Baton takes it for an old copy of a refused one. `scripts/compat tools` runs Kafka's tools during a move, and `scripts/compat timing` times admin jobs
on a large realm.

### Options of the tests

| Command | What it does |
|---|---|
| `scripts/test` | Runs the unit and end-to-end tests, with one adoption of a real Kafka in each way. One starts Kafka 2.8, on a JDK 17. Arguments go to Maven, and `-Dbaton.seed=$RANDOM` varies the property tests, and `-Dbaton.story.seed=N` the simulator's stories. `-Dbaton.chromedriver=PATH` adds the page's test in Chromium |
| `scripts/test -Dbaton.adoption=true` | Adds the long tests of [adopting a real Kafka](../docs/coming-from-kafka.md). `KAFKA_VERSION=3.9.1` chooses its release: from 3.9 on, and for `-Dit.test='ClientRunbookIT,Fronted*IT'` from 2.8 on |
| `scripts/measure adopt-faults` | Adopts each accepted release of Kafka under load, while brokers, controllers and nodes are killed. Each takes 5 minutes, and `KAFKA_RELEASES` chooses some |
