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
