# Which releases of Kafka are adopted

## The problem

The plan took only Kafka 3.9 and 4.4, as a cut rests on protocols that any release may change. Six more lines had passed a trial with no faults.
Reading Kafka's source also showed that [its quick start's quorum](bugs/dynamic-quorum-cannot-be-adopted.md) and [small segments](bugs/small-segments-break-way-back.md) did not work on those two.

## The test of a release

    scripts/measure adopt-faults

Three brokers and three controllers carry the bench's `small` load in 12 topics. Three nodes adopt and give back all of it three times, while a broker, the active controller and a node are killed in mid-move.
In a fourth adoption a voter is replaced and the next leader killed, or on a static quorum the controller is killed again. The report, the release and `retire` follow. Kafka is then killed, and all is read back from Baton.

Each ran once. Two such runs and other tests shared eight cores, and no JVM had its second compiler. None had a violation, a failed send or a rebalance. The worst wait is that for Kafka to fence a dead broker.

| Kafka | Quorum | Groups | Worst wait, s | Failed commits |
|---|---|---|---|---|
| 3.7.2 | static | classic | 10.4 | 0 |
| 3.8.1 | static | classic | 10.3 | 0 |
| 3.9.1 | dynamic | classic | 9.0 | 0 |
| 4.0.2 | dynamic | both protocols | 9.8 | 0 |
| 4.1.0 | dynamic | both | 9.7 | 2 |
| 4.2.2 | dynamic | both | 12.9 | 3 |
| 4.3.2 | dynamic | both | 11.3 | 0 |
| 4.4.0 | dynamic | both | 10.5 | 0 |
| 4.4.0 with `metadata.version` 3.7 | static | classic | 11.2 | 0 |

The failed commits were of the consumer protocol, and Kafka refused them for a stale member epoch before any group had moved.
From 4.1 on it raises a group's epoch when the racks of its topics' replicas change, which every cut does. That is the likely cause. It was not tried on Kafka alone.

## What differs between releases

| Difference | What Baton does |
|---|---|
| Before 3.9 a controller's refusal names the leader only by its id | It asks any controller for the others' addresses. So one of them is enough in `bootstrap.controllers`, and the job names only one |
| A replaced controller stays registered before 4.4 | Its release counts, but that is 3.7 or later. The plan passes over a controller that does not answer |
| Jars are upgraded, and `metadata.version` stays | Both must be listed. Below 3.7 controllers do not register, so the plan used to say only that they gave no configs. It now names the version |
| Kafka 4.0 can keep its old group coordinator, and 3.7 and 3.8 can preview the new one with other records | The plan refuses both. Neither was run |
| Earlier releases allow segments of 14 bytes | Such configs are copied, though Baton's own clients cannot set less than 1 MiB |
| `message.max.bytes` is often raised just to be out of the way | Heaps must fit the least of that, the segment size and Baton's 32 MiB. Before, 2 GiB asked for heaps of 96 GiB, and Baton would still have refused over 32 MiB. The plan warns of that |

## Sizes

The same job ran with `KAFKA_SETTINGS` at their extremes.

| Kafka | Settings | Messages a second | Result |
|---|---|---|---|
| 3.8.1 | Segments of 64 KiB, followers' fetches of 10 MiB, `fetch.max.bytes` of 1 KiB, requests of 256 KiB, `message.max.bytes` of 2 GiB | 500 | **The copy never caught up.** An answer had one batch, and if that ended its partition, the importer paused for 200 ms although others were behind (`Fetcher.leavesSome`) |
| | The same, with that fixed | 500 | It was adopted and given back. The job then gave up, as the killed broker had not caught up with Kafka's own leaders after 90 s, and no cut begins without it |
| | The same | 50 | Passed |
| 3.7.2 | Segments of 2 GiB, followers' fetches of 1 byte, and a metadata log so short that a restarted node read its snapshot | 50 | Passed |

## What is missing

- `AdoptionFaultsIT`, which strikes at each step of a cut, cannot run before 3.9. It puts a proxy before the controllers, whose address those releases cannot advertise.
- A quorum was not turned from static to dynamic during an adoption, and no batch of over 32 MiB was copied.
