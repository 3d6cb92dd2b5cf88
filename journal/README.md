# The journal

Each entry is one design decision: the problem, the options with their numbers, the wrong guesses, and the choice. An entry describes the code as it was then.
[The architecture](../docs/architecture.md) describes it now.

## Replication and state

- [One replication mechanism](legs-not-a-raft-library.md): fixed members and a seal, in place of a Raft library.
- [A restarted node is a new voter](old-disks.md): why a restored disk cannot undo an acknowledgement.
- [A first leader beside an elected one](first-leader-beside-an-elected-one.md): two leaders, found by one seed in 100,000.
- [What control keeps](control-state.md): intent only, and no second copy of anything.
- [Links that reset](links-and-resets.md): how an idle partition costs no timer.
- [The peer transport](peer-transport.md): hearing soon, over TCP, that a peer has died or come back.
- [A thousand nodes](a-thousand-nodes.md): resting links, and what real machines found.
- [A tree of relays](a-tree-of-relays.md): feeding the catalog to every node.
- [Scheduled messages in lanes](schedule-lanes.md): pending payloads are stored and copied like records.
- [Compaction](compaction.md): the leader rewrites, a second member checks, and one entry swaps.
- [Manifests](manifests.md): what a compacted partition needs to outlive its journal, and configs that were switched off.
- [The cleaner](the-cleaner.md): rewriting Kafka's batches, and what a pass costs beside Kafka.

## Producers and consumers

- [Deduplicate in the fold](deduplicate-in-the-fold.md): no speculative producer table, and batches that overtake are parked.
- [Refusals in the fold](refusals-in-the-fold.md): a final refusal bars the copies that are still on their way.
- [Forgetting producers](forgetting-producers.md): bounding the table without storing a retry twice.
- [Offsets live in the data partition](commits-in-the-partition.md): so that they move at its seal.
- [Topic configs](topic-configs.md): recompression, `LogAppendTime`, the realm's defaults and automatic topics.
- [Reassignments](reassignments.md): Kafka's tools place a partition, and a handoff takes it there.
- [Kafka's coordinator classes](group-coordinator.md): running them on one thread and our log.
- [Refusing steps that harm clients](client-gate.md): what counts as harm, and listing 40,000 clients.
- [Clients that never arrive](stranded-clients.md): stand-ins for a firewalled target, and how they made kafkajs drop messages.
- [Members that must rejoin](forced-rejoins.md): true answers, forwarding, and what still skips.
- [Seeks and repeats](seeks-and-repeats.md): when a lower commit is stored.
- [Late commits](late-commits.md): fencing a commit that is read after its client has left.
- [The transaction coordinator](transaction-coordinator.md): one entry decides, and offsets wait in their group's shard.
- [Transactional clients](transactional-clients.md): the Kafka port's part, and five faults that stock pipelines showed in moves.
- [Transactions in the fold](transactions-in-the-fold.md): what a data partition keeps, and what plain batches pay.
- [Aborts are found in the records](aborts-in-the-records.md): no index to copy, verify or lose.
- [Replicas in sync](replicas-in-sync.md): telling Kafka's tools which nodes have the history.
- [Late leaves](late-leaves.md): a KIP-848 leave that arrives after its member is back.

## Moves and upgrades

- [Holding, forwarding and shedding clients](shedding-clients.md): how each library is sent to a new node.
- [Leader epochs](leader-epochs.md): letting consumers notice a restore, without Java's race at every move.
- [What the checkers excuse](excuses-of-the-checkers.md), beside Kafka, and [a second reading of changed tests](second-reading-of-tests.md).
- [Stock clients, library by library](stock-clients.md): the timing of each, and a run of the client test.
- [Forwarding or redirecting](forward-or-redirect.md): the same choice, measured on real nodes.
- [Draining by proxy](proxy-or-source.md): who serves history that the target has yet to copy.
- [Proof and gates](proof-and-gates.md): a move's report is written at the seal.
- [Standbys and waves](standbys-and-waves.md): holding a release, and undoing one wave.
- [Why the way back did not end](the-way-back.md): one laggard cost every standby its entries, and handoffs waited for releases.
- [The signpost](signpost.md): keeping old addresses alive, and the clients that hold up retirement.
- [Upgrading in place](upgrade-in-place.md): who drains a node, and where the feature level lives.
- [Stand-ins for an upgrade's wave](stand-ins-in-an-upgrade.md): outliving one more fault, with no copy.
- [An upgrade by zones, short of room](upgrades-short-of-room.md): three causes of its waits.
- [Which builds run beside each other](old-builds.md): why a rolling upgrade has an oldest level.
- [Feature level 10 is the floor](the-floor.md): old disks open, and the realm raises itself before it serves.
- [Where a move's second went](waits-in-a-move.md): the causes of the worst waits.
- [Adopting a Kafka cluster](adopting-kafka.md): an envoy with no state, the pace of cuts, and what is missing.
- [Which releases of Kafka are adopted](adopting-releases.md): faults on each line from 3.7 to 4.4.
- [Adopting Kafka's logins](adopting-logins.md): mutual TLS, PLAIN and OAuth, and a check that needs no node.
- [Adopting Kafka as a client](adopting-as-a-client.md): forwarding, the cut and writing back, with their crash stories.
- [Polling a source](polling-a-source.md): a view of Kafka with no metadata log.
- [Knowing where a fronted Kafka ends](kafkas-end.md): at a cut, a release and a retirement.
- [Fencing a source](fencing-a-source.md): ACLs against direct writers, and a group that lives on one side.
- [Adopting Kafka's groups](adopting-groups.md): lock first and keep no state, and a wrong answer on Kafka 3.9.
- [What clients see of an adoption](adopting-clients.md): a missed 3 s, returns in groups, and why one asynchronous commit must fail.
- [Adopting a partition from Kafka](adopting-a-partition.md): the proof, the tail and the lock, and a fault at each step.
- [Busy loops and cold targets](busy-loops-and-cold-targets.md): waits from loops that wake too often, and from fresh JVMs.
- [The history copy](copy-rate.md): where its time goes.
- [Pacing background work](background-pace.md) by the queues at the loop, the disk and the link.
- [The link between regions](regions.md): one limit for all nodes, and history that crosses once.
- [Using a long link](using-a-long-link.md): fully, and within its limit.
- [A plan that measures](a-plan-that-measures.md): trying the link and the disks, and the time that follows.
- [The lag of a hold](lag-of-a-hold.md): what the status and `abandon` can know of standbys.
- [History written once](history-written-once.md), and checked once.
- [80 TB](eighty-terabytes.md): its counts at a thousandth of the size, and its rates.
- [One queue of handoffs](one-queue-of-handoffs.md): windows and priorities in place of nine paces.

## Faults

- [Slow nodes](slow-nodes.md): finding a node that runs but makes others wait, and working round it.
- [Shedding leads](shedding-leads.md): a node that falls behind acts by itself, and two forms that did harm.
- [Waiting for a restart](waiting-for-a-restart.md): when a dead member is replaced.
- [The room of a loop](room-of-a-loop.md): why the share of time with work misleads.
- [Moves round weak nodes](moves-round-weak-nodes.md), and on one machine.
- [Silent nodes](silent-nodes.md): freeing the clients of a frozen node.
- [Heirs and drains](heirs-and-drains.md): placement, and the waits of restarts and moves on real machines.
- [Admission on an overloaded node](admission.md): bounding the work that clients hand to the protocol loop.
- [What the new flow control replaced](what-the-redesign-replaced.md): four rules, and the count of classes and constants.
- [Short of room, measured](short-of-room-measured.md): every run on rationed nodes, beside what is required.
- [Short of room, measured again](short-of-room-measured-again.md): where each miss began.
- [Kills and surges on full disks](kills-and-surges-on-full-disks.md): what the model had wrong, and what is left.
- [Credit](credit.md): a short node slows all who feed it, and live writes come first.
- [An outage among many partitions](an-outage-among-many-partitions.md): elections, renewals and timers at 100,000.
- [Overload](overload.md): one model of each node's room, and one budget for all reactions to slowness.
- [Stalls on seven cores](stalls-on-seven-cores.md): moves under storms with the limit on waits, and where their seconds go.
- [Stalls on ten cores](stalls-on-ten-cores.md): the same moves with kills, and their causes.
- [Retry storms](retry-storms.md): waits while thousands of producers reconnect at once.
- [Full disks](full-disks.md): refusing records while a reserve is left.
- [Placing by bytes](placing-by-bytes.md): where sizes come from, what fits, and what that costs in peers.
- [Stand-ins](stand-ins.md): why a restart starts no copy of the history.
- [Recovering in place](recovery-in-place.md): going on behind a gap after most disks are lost.
- [Transactions in a recovery](transactions-in-a-recovery.md): what still holds when the ends of logs are given up.
- [Keeping two pasts of a realm apart](two-pasts.md): why nodes on old snapshots change nothing on those that went on.

## Storage

- [What a node writes, and when](written-bytes.md): bytes by kind, and a disk at 90%.
- [Two store formats](store-formats.md): `segments` and `packs` on one shared logic.
- [Tail files](tail-files.md): `segments` pays for bytes, not partitions, and starts without opening every file.
- [Packs that die whole](packs-by-expiry.md): grouping by expiry, a bound on dead bytes, and several writers.
- [Checkpoints are journal records](checkpoints-in-the-journal.md): no file for each partition.
- [Torn or damaged](torn-or-damaged.md): telling the two apart in the journal.
- [Back-pressure from the store](store-back-pressure.md): pacing a copy without holding up live writes.
- [The store's buffer and syncs](store-buffer-and-syncs.md): native slabs, and far fewer fsyncs.

## Speed

- [Where the time goes](where-the-time-goes.md): a move of Northwind on 225 machines, beside its limit.
- [The new flow control on real machines](the-new-flow-control-on-real-machines.md): `tenth` with credit, spare room and one queue.
- [Northwind on real machines](northwind-on-real-machines.md): the timetable at 900,000 a second, on hosts that lose their cores.
- [Room on the protocol loop](room-on-the-protocol-loop.md): a thread for peers, and what did not help.
- [Replicating by the link](replicating-by-the-link.md): the protocol loop's profile, and what a new layout gained.
- [Allocating less](allocating-less.md): what a message still makes on the heap.
- [The protocol loop goes first](thread-priorities.md): nice values for a node's other threads.
- [What the bug fixes cost](cost-of-correctness.md).
- [The baseline](baseline.md): the first commit that did the whole job.
- [Libraries on the hot path](libraries-on-the-hot-path.md): Netty, Kafka's classes and one shared journal, from prototypes.
- [The oldest request first](oldest-first.md): who waits at the port in a storm, and other calls beside Kafka.
- [Quotas](quotas.md): throttling a tenant without misleading a move.
- [Reads within a zone](zone-reads.md): getting consumers to a follower, and away from one that fails.
- [Spacing fetches](spacing-fetches.md): fewer fetches and bare acknowledgements on a congested node.
- [Clients' sockets](client-sockets.md): leaving Netty's channels on the Kafka port, socket options, and the tail of a write's wait.
- [One protocol loop](one-protocol-loop.md): what a second thread would cost.
- [Forking the protocol loop](forking-the-loop.md): several threads for small batches, and why they are off by default.
- [Fewer cold objects](fewer-cold-objects.md): what made the protocol loop cheaper.
- [Cache misses](cache-misses.md): why the protocol loop's profile was flat.
- [A record is encoded once](encode-once.md): pooled bytes through the log, the journal and the links.
- [What did not make the protocol loop faster](waiting-for-memory.md): what was tried after that, and dropped.
- [One plan of memory](one-plan-of-memory.md): state fits the heap, and load does not.
- [A cheaper batch](a-cheaper-batch.md): overlapping cache misses, fewer syncs, and what sets the p99.
- [The beat between peers](peer-pacing.md): fewer packets as queues grow.
- [The data path, measured](the-data-path-measured.md): its roofline, and what each setting gained.
- [Cost against its goals](cost-against-its-goals.md): three runs of each, and what each miss rests on.
- [The Kafka layer on the client loops](the-mirror.md): the mirror, a leaner log, and the collapse under overload.
- [Figures of earlier releases](figures-of-earlier-releases.md): costs, moves and storms on one machine, up to feature level 6.
- [Figures of the first release](figures-of-the-first-release.md): moves, failures and Kafka, as measured at 0.1.0.
- [Large runs of the first release](large-runs-of-the-first-release.md): 150 and 1,000 nodes on real machines.
- [Wide realms, simulated](wide-realms-simulated.md): traffic and times with 1,000 nodes or 100,000 partitions, at 0.1.0.
- [Northwind's counts, at four rates](northwind.md): why 150 nodes carried less than ten times what 15 did.
- [Northwind at its full rate](the-full-rate.md): three runs on 252 machines, and what only that size showed.
- [One weak node in 150](one-weak-node.md): why a zone's drain did not end, a move's end crawled, and checks timed out.
- [A tenth of Northwind on real machines](tenth-on-real-machines.md): what gives way first at its rate for a node.
- [Big batches](big-batches.md): written once, and copied less.
- [Compilers in a move](compilers-in-a-move.md): the CPU that the JVM's compilers take from a move, and the flags that were tried.
- [Training and memory](training-and-memory.md): starting a JVM warm, and what a node's heap holds.
- [Figures of single parts](figures-of-single-parts.md): the runs behind the sizing advice, and timings of storage, admin jobs and clients.

## Security and monitoring

- [TLS and operators](tls-and-operators.md): which TLS engine, and how operators are known.
- [Listeners](listeners.md): several protocols at once, certificates, tokens, and changing them under load.
- [Revocation](revocation.md): one wrapper for authorization, the lease, and blocking a user in a cut.
- [What monitoring may cost](metrics.md): measuring without slowing the loop.

## Testing

- [The simulator](simulator.md): running the production code under seeded faults.
- [The Kafka port in the simulator](the-port-in-the-simulator.md): checking transactions from the wire down, and removing each of their rules.
- [A model of load](a-model-of-load.md): finite cores, disks and networks in the simulator.
- [Keeping a failure of the simulator](schedules-of-faults.md): a shrunk schedule of faults, not a seed's number.
- [The rig for short resources and large runs](rations-and-timetables.md): a small machine for each node, and a run with nobody typing.
- [Light clients](light-clients.md): 40,000 producers without 40,000 stock clients.
- [What light clients cost](cost-of-light-clients.md): their first profile.
- [A cheaper light load](a-cheaper-light-load.md): keeping the bench from being the limit.
- [Judging a large run](judging-large-runs.md): what the 150-node runs' violations were, and overloading a realm without root.

## Bugs

[Each bug has an entry](bugs/README.md) with its cause, its fix and its test.
