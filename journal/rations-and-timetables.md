# The rig for short resources and large runs

The host's disk varies by a factor of two within the hour, and decided most runs on one machine. Runs on many machines lost their time to commands that were typed late, and kept too little to trace a wait.

## Rations

A rationed job keeps the data in memory, and gives each node its own share of one resource. The ration is a multiple of what the load alone uses, metered for 10 s.

- Linux counts no write to memory, and a first sketch assumed 5,500 bytes a message. The preloaded library now counts the bytes that it charges, so the percentage stays true when the data path changes.
- But a leaner build would then get a smaller machine. So each job prints its ration, and `RATION` gives the other build the same.
- One account in a mapped file makes all nodes share a disk, as both clusters do on one machine.
- **At low rates a disk's percentage means little.** At 2,000 messages a second most bytes are the padding of journal writes to whole pages. A quarter of that use still carried the load, with a worst wait of 1.9 s. Use the rate that is to be judged.

Each job has been run once, at 2,000 messages a second on a busy machine, to see that it works. None has yet been run at its true size.

## The timetable

| Who tells a host what to do | Why not |
|---|---|
| A conductor, with an agent on each host | Another protocol and port, which fails in the same storms as the realm, and runs what it is sent |
| The clock alone | A move took 114 to 270 s. Slots long enough for that leave a thousand cores idle |
| Each host asks for `move status` | That looks at every partition and asks every node, on the loops that are being measured |
| **The clock for the start, and then the realm's metrics** | Chosen. It took three more gauges |

A failed step pauses the move, which every host sees. If even that fails, each host stops at the step's limit by itself.

The whole timetable has run once, on one machine with three nodes to four. Its first two steps have run [on 225 machines](where-the-time-goes.md).
Its loss of power drops a host's packets and kills its nodes, but loses no written page. Its upgrade restarts the same build.

## Details that the manual leaves out

These are as of 0.11.0.

### Experiments

`scripts/measure` starts fresh servers on this machine, runs one job under the bench, and prints a summary. Its `--help`
lists the jobs and settings. It needs `jq` and `curl`, and to slow nodes down `gcc`, `ip` and `tc`.

```sh
export SERVER_CORES=0-19 CLIENT_CORES=20-31
scripts/measure share                                    # a twentieth of northwind on three nodes
BATON=/opt/baton-other/bin/baton scripts/measure share   # another build's servers, under today's load
scripts/measure --on kafka move --load depot | tee runs
scripts/plot-waits runs > waits.svg
```

These jobs end in time even if the realm collapses:

| Jobs | What happens |
|---|---|
| `stress`, `stress-*` | A move under retry storms, with churning groups, scheduled messages and a backlog, or with another load. `stress-control` and `stress-kill-control` have no move |
| `slow-*` | One node gets a tenth of the CPU, disk or link that a source used |
| `recover-*` | 30 s of twice the load that fits, or of half the resources. Waits must be as before within 10 s of when the backlog could have been served |
| `rationed-*` | Each node has its own ration of disk, CPU or packets, or all share one disk. The load alone takes `BUSY_PERCENT` of it, and `WEAK_NODES` at a time have half. The data are in memory, so the host's disk decides nothing. `rationed-batches` offers large batches at shares of a fixed `RATION` |
| `regions` | A held move over one link with a delay, a rate and a buffer. It reports the waits beside what crossed, and needs `/dev/net/tun` |
| `outage` | A node is away for 8 s |
| `terabytes`, `rationed-copy` | The counts and the rates of [80 TB](../docs/performance.md#80-tb) |
| `timetable`, `fleet` | A run [on many hosts](../docs/testing.md#many-hosts), rehearsed on this one |

```sh
RESOURCE=disk BUSY_PERCENT=90 OLD_NODES=6 NEW_NODES=9 BACKLOG_MB=250 scripts/measure rationed-move --scale 0.1 --rate 60000
```

A rationed job prints its ration. Give that as `RATION` to a build that is compared with it, or the leaner one gets the smaller machine.
`IN_MEMORY=yes` keeps any other job's data in memory. Both need root or unprivileged user namespaces.

Costs are read from outside the servers, through `/proc`, `jcmd` and `perf`, so use a quiet machine. `StorageBenchmark`,
`StoreCostBenchmark` and `ManyPartitionsBenchmark` time storage alone, and run only when named:
`scripts/mvn -pl storage -am test -Dtest=StorageBenchmark -Dsurefire.failIfNoSpecifiedTests=false`.

Kafka is 4.4.0 in KRaft mode, on the same cores and heap, with three replicas, `min.insync.replicas=2`, two replica
fetchers, a network thread for each core and 100,000 fetch sessions. Its move is an unthrottled reassignment of every
partition, in which it can give an old commit and so fail a check. Both systems get synchronous commits, because a busy
Kafka can reorder asynchronous ones.

### The steps of `fleet run`

`fleet run` starts the nodes and the load, and goes through these steps. `--steps` leaves some out. The first load host runs the operator's commands.
The others follow the clock and the realm's metrics, so hosts' clocks must agree within a second or two.

| Step | What happens |
|---|---|
| `control` | The load alone, with a retry storm |
| `move` | A move with a storm. It is held if `back` follows |
| `back` | The way back |
| `forward` | The move again. A source is killed, and then the target's controller. A target's host falls silent for 10 s and its nodes die, and a source's is cut off for 6 s. This needs `nft` and root. No written page is lost |
| `retire` | The report, the release and `retire`. The source's nodes stop |
| `upgrade` | The target restarts by zones, as in an upgrade |

A step that fails, or outlasts `--step-limit`, stops all hosts. The nodes go on running until `baton local down DIR`.

Each node is sampled every second, which costs its protocol loop about 1%. For each step the summary gives the waits, what the nodes' threads and hosts used,
when half, 90% and all of the nodes were done, and the second and the nodes at which the first wait of over 3 s began.

A load host rewrites its results every 10 s, so one that dies still leaves them. The summary fails if any are missing or unfinished. Through the
admin ports, a load host measures the nodes' clocks each minute, allows for their skew and drift, and has each disputed partition verified.

Give a load host of four cores 20,000 messages a second. The retention keeps disks within size, but a consumer can wait over a minute for a silent node, and a
shorter one would overtake it.

For steps of your own, use the commands that `fleet run` is made of:

```sh
baton fleet start plan --host a1 --dir /var/lib/baton   # On each node's host. Repeat it after a crash.
baton fleet usage /var/lib/baton >> a1.usage &
baton fleet init plan --cluster old                     # Once for each cluster.
BATON_SECRET_FILE=plan/secret baton status --admin "$(baton fleet addresses plan --cluster old)"

# On each load host. Create `start` once all have written `ready`, and `stop` at the end.
baton fleet load plan --host c1 --hosts c1,c2,c3 --load northwind --scale 0.04 \
  --ready-file ready --start-file start --stop-file stop --results c1.results
```
