# The oldest request first

**Problem.** In a storm the worst wait was 15 to 50 times the median, and it fell by one second in each second: `5407 4715 3737 2768 1834 876`. So some connections
got almost nothing until the whole overload was over. That had been put down to a want of CPU, which explains the queue but not who waited in it.

**Suspected cause.** [Admission](admission.md) served whoever had had least.

- A producer that reconnects retries five batches one by one. Each ranked below the last, and below every other producer's next request.
- A connection above the mean rate fell behind for as long as there was any queue.
- Light producers never waited, so they went on sending one record in each request. Larger batches are what would have ended the overload.

| Option | Verdict |
|---|---|
| First come, first served | A quiet client would wait for a whole round of those that flood |
| Rounds of 64 units in the order of arrival, and an eighth of the work by fair shares | Kept (`TurnQueue`). The price: a quiet client can wait for a flood's first round, until the others have shown themselves. Beside 3,000 flooding connections it waits once for 90,046 units, and then for 66 at most. Under fair shares it never waited for 1,500 |
| A new connection keeps its age for 16 requests, while each follows an answer within 100 ms | Kept. Its retries wait for one round together |
| The same with no limit of 100 ms | After a storm all connections are new, so the first to return would pass the rest for seconds |
| A queue and a window each for writes, commits and all else | Kept |
| Count the wait at the port in the node's wait of writes | Kept. Before, a move and `--max-wait` saw only the time after admission |
| One commit call for each leader | Not built. Group requests were 2% of a source's loop in a storm, and a commit of 1,000 partitions [takes as long as Kafka's](#other-calls-beside-kafka) |
| Cheaper accepts, ApiVersions and Metadata | Not built. None reached 2% in that profile, which covered the first 12 s of a move. Sends and receives were 20% |

**Wrong guess.** That the fair order's clock should still advance with all work. It then ran ahead of those that flood, and a quiet client waited for 10,000 requests.

## Figures

Single runs of `stress`, 6 nodes to 9, on an idle 32-core AMD EPYC virtual machine. They were stopped 14 s into the move, so they cover only its first storm.

| Options | Order | Worst wait, ms | Median write | Median partition's worst | Commit p99 | Moved |
|---|---|--:|--:|--:|--:|--:|
| `--scale 0.4` | Fair shares | 5,407 | 117 | 3,260 | 1,647 | 378 |
| | Oldest first | 3,949 | 61 | 2,581 | 909 | 575 |
| `--scale 0.1 --rate 60000` | Fair shares | 2,784 | 93 | 1,425 | 325 | 1,163 |
| | Oldest first | 3,095 | 97 | 1,824 | 543 | 393 |
| `--scale 0.1 --rate 150000` | Fair shares | 23,905 | 1,124 | 11,880 | 9,978 | 371 |
| | Oldest first | 20,182 | 4,784 | 11,490 | 1,122 | 96 |

The two builds differ in much else and ran on different machines, and the first row lost up to 4 cores to its host. Rows 1, 4 and 5 were not checked to their ends.
**They show no clear gain in the worst wait**, so the order was at most a part of the cause. Only `AdmissionTest` measures it by itself.

- At scale 0.4 the slowest write spent 3.2 s on its connection and ApiVersions. The client loops then ran on 3.4 cores and waited for 7 more, and the six protocol loops got only 2.
- A move that yields to the port's queue is slower. At 60,000 the waits after the storm peaked at 1.4 s, not 1.9. At 150,000 it delays the sources' only relief.
- The last row was seconds behind before its move began, with 12 cores idle. That was not traced. An earlier build with the same order waited 315 ms at that point.

In the first storm at 60,000, the sources' protocol loops ran on 3.9 cores and waited for 2 more. Their client loops took 3.7 and the load 4. The targets took 11, of which their compilers had 6.

## Other calls beside Kafka

`scripts/measure calls`, once each, with servers and clients on five cores of a busy machine. Kafka 4.4.0 ran without fsync. Medians, in ms:

| Call | Baton, small | Kafka | Baton, 1,000 partitions | Kafka |
|---|--:|--:|--:|--:|
| Create a topic | 105 | 80 | 514 | 216 |
| A new producer's first write | 72 | 59 | 1,670 | 14,965 |
| Commit | 7.8 | 12.9 | 35 | 35 |
| Read commits | 3.1 | 2.0 | 36 | 4.9 |
| End offsets | 1.4 | 0.8 | 17 | 11 |
| Offsets by time | 2.1 | 0.9 | 44 | 22 |
| Join, classic protocol | 289 | 636 | 304 | 768 |
| Join, consumer protocol | 110 | 73 | 84 | 188 |

Kafka answers a creation before it has made the files, which the first write to the wide topic then waits for. Creating 500 topics took 557 ms against 224.
With 8,000 topics, Baton listed them in 385 ms, created one in 157 and deleted one in 1,446. Kafka had not listed them when its run was stopped, after 200 s in all.
The worst ratio is reading many commits, for which each partition is asked. It has not been improved.

## Retries that lost their place

The slowest writes of a storm still all ended with it. A reconnected producer kept its age only if each retry was read within 100 ms of an answer. But in a storm the client loops waited for a CPU
about as long as they ran, and the load was late too. So retries probably went to the end of the queue, one after another.

Six nodes with no move carried `counts` at scale 0.4, on 20 cores of an AMD EPYC that they shared with the load. A storm came every 7 s, and the settings took turns in one run.
Two nodes at times refused connections there, at 14,000.

| Setting | Worst wait in four storms, s |
|---|---|
| As it was | 3.4, 2.7, 2.4, 2.6 |
| **Within a second, and the age counts from the handshake** (kept) | 2.4, 2.0, 2.3, 2.4 |
| 96 units queued for the protocol loop by each client loop, not 512 | 3.1, 2.5, 2.8, 2.8 |
| and loops read their sockets after 2 ms of tasks | 4.1, 4.9, 2.6, 2.7 |
| and within 500 ms, from the handshake | 4.7, 3.6, 2.8, 2.6 |
| and fetches spaced by twice the writes' wait at the port | 4.5, 3.3, 2.5, 2.3 |
| and new connections ahead of all others | 3.2, 2.9, 2.9, 2.8 |
| Only that spacing of fetches | 3.0, 3.2, 3.1, 3.0 |

The same at scale 0.33 and 36,000 a second, on 18 cores. That run failed a check of the bench, which was not recorded. It was given only 10 s to drain.

| Setting | Worst wait in four storms, s |
|---|---|
| As kept | 1.9, 2.3, 2.0, 2.4 |
| For 9 requests, not 16 | 2.9, 2.0, 2.1, 2.8 |
| For none | 2.6, 2.4, 2.6, 2.9 |
| 2,048 units | 2.7, 2.3, 2.6, 2.4 |
| The store's threads at nice 19 | 2.4, 2.0, 2.6, 2.8 |
| and the client loops at nice 5 | 2.4, 1.9, 2.5, 3.1 |

`stress --scale 0.4` waited 3.7 s before and 3.3 after, in one run each on two machines, so it still misses 3 s.

**Wrong guesses.** That shorter turns would speed up serial retries. And that priorities would do: with the optimizing compilers and the stores at low ones, the first storm of `stress`
cost 3.3 s, with every branch compiled 3.7, and with both 3.8.

The counts behind `move wait` took 6% of the sources' loops in that storm. A large realm now makes them up to five times less often, which was not measured by itself.

## A gate for handshakes

A reconnect takes some eight round trips, through queues that `Admission` does not order: the turns of the client loops and of the clients. So those cut off first still finish near the storm's end.
The idea was to let each client loop begin only a few handshakes at a time, until each connection's second request or a time limit. One node had 7,000 producers, on four cores of a crowded machine
that it shared with the load. A storm came every 6 s, and the settings took turns, so a long wait spoils the next figure too.

| Handshakes at once, and their limit | Worst wait in four storms, s |
|---|---|
| **No gate** (kept) | 4.8, 5.7, 11.4, 3.8 |
| 32, 32 ms | 4.6, 7.6, 5.9, 18.4 |
| 16, 32 ms | 15.6, 15.3, 5.0, 13.8 |
| 16, 64 ms | 11.1, 16.2, 4.1, 8.4 |

With the second row, `stress --scale 0.4` waited 3.0 s in its first storm and 3.7 s in its second, where another machine had given 2.5 s with no gate.

**Wrong guess.** That the order of the work could change with no cost. Probably long round trips are also what thins out all other clients' requests, and short ones leave the storm less of the node.

The commit "Try a gate for handshakes, wider fetches in storms and followers' copies first" has it, and two more trials. One spaces fetches by 120 ms while many clients connect. The other copies history for followers
before leaders, so that the source is released sooner. Their one run, at 60,000 a second, lost 15% of its CPU to the host and waited 5.1 s. That decides nothing, so neither was kept.
