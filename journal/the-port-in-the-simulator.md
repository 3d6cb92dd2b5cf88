# The Kafka port in the simulator

## The problem

A transaction's safety is spread over three modules. The fold ends it, a group shard decides it, and the Kafka port holds back each
acknowledgement until the enrolment, serves cached batches, and dates requests by their connections. The simulator ran only the first two.

## The options

| Option | For | Against |
|---|---|---|
| Clients that call `Broker` and `GroupApi`, as the older ones do | No change to the product | They would model the port's rules instead of testing them |
| A seam between `Client` and `Connection` | Small | It leaves out parsing, admission, the order of answers, stalls and probes, on which the fence against a late EndTxn rests |
| **A seam at the socket** (`ClientStream`) | All of the port runs, on bytes | The port's loops, clocks and random ids must come from outside |
| Kafka's own producer on top of that | No client to write | Its back-off and choice of node are unseeded, and one release speaks only one of the two protocols to us |

Only the third was built. It changed no handler, as those already took their time from a `Scheduler`. Forty seeds, each run twice, gave the same trace hashes.

The checks read the log from the stores, and end a producer's records at its next marker, as a consumer does. They know nothing of epochs, serials or the
coordinator's rows. Each answer, marker, offset and delivery is then evidence of one outcome. The older checks know only the simulator's own payloads. They
stay as they were, in the other seeds, so none had to make room for markers. For the same reason the fault suite's pipeline has topics of its own beside the bench's.

## Removing the rules

Each `transaction-*` patch in `tools/sim/mutants` ran on `--kind transactions`, from seed 1 on. A seed's run changes with the code, so the numbers only show how soon.

| Patch | First seed | Noticed by |
|---|---|---|
| `acknowledge-unenrolled` | 4 | `TransactionsAreAtomic` |
| `mark-undecided` † | 25 | `TransactionsAreAtomic` |
| `forget-the-decision` | 36 | `InputsCountOnce` |
| `mark-any`, `overtake-the-marker` | 1 | `NothingEndsUnasked` |
| `answer-before-begin` | 29 | `NothingEndsUnasked` |
| `never-ask` | 1 | A transaction stays open |
| `take-a-late-request` | 12 | `NothingEndsUnasked` |
| `unvalidated-member` | 6 | `InputsCountOnce` |
| `ignore-pending-offsets` † | 2 | `InputsCountOnce` |
| `fence-decided-offsets` † | 24 | An offset stays pending |
| `cache-hides-aborts`, `read-past-stable`, `compact-open` | 1 | `ReadersSeeOnlyCommits` |
| `expire-open` | 2 | `ReadersSeeOnlyCommits` |
| `time-out-by-wall-clock` † | 3 | A transaction stays open |
| `abort-unproven` | None of 40 | `TransactionTest.aDeposedCoordinatorNeitherAbortsNorFences` |
| `bar-forgotten-epochs` | Not tried | `TransactionFoldTest` |
| `lend-an-epoch` | Not tried | `TransactionsTest.lendsNoEpochToAZombie` |

† Forty seeds of the first workload missed these. Its zombies began at random times, and had finished their transactions before a successor joined.
Now an instance may stand still inside one, a node may die with its last messages for the transaction's shard lost, and clocks also jump between storms.

## What the seeds found

- Three of the first 30 left an offset pending for good, on a build whose markers did not yet pass a later coordinator's fence.
- With room for only a few producers, a forgotten old client in epoch 0 got `UNKNOWN_PRODUCER_ID`. It now resumes at any sequence.
- That has a price, which showed once clients had several batches in flight: the second can be stored first, and the first is then refused. It also
  meets a later instance that never wrote there. Nothing is torn, as the client must abort, so it is a [known issue](../docs/known-issues.md).
  The check excuses it only for an old client's first writes to a partition in a transaction, after the time for which a producer is kept.

Seeds 1,001 to 1,600 had 49,845 commits and 24,969 aborts, with one batch in flight, and none failed. They took 902 s on two threads of a busy machine.
Seeds 4,001 to 5,544 had 125,426 commits, with several batches in flight and fetch sessions, and none failed.

## On real processes

Each scenario ran once, with six nodes, the bench and a sweep all on three cores, so its waits say nothing.

| `scripts/faults` | Transfers, each counted once | Commits | Aborts | Fenced zombies | Other errors |
|---|---|---|---|---|---|
| `transactions-move` | 2,758 | 999 | 123 | 13 | 0 |
| `transactions` | 5,751 | 790 | 89 | 23 | 0 |

## Left out

- The simulated clients share one retry logic, and differ only in names, versions and a few habits. `scripts/clients --transactions` has the real ones.
- Classic groups, logins, ACLs, compression, full send buffers and a node's orderly stop. Logins and recompression still have threads of their own.
- The port's rules for plain producers' order and for rejoins now run in the simulator, but no simulated client leans on them yet.
- No run is long enough for an epoch to overflow, and nothing checks that a transaction's scheduled message is never early.

## What each invariant checks

| Invariant | Fails if |
|---|---|
| `TransactionsAreAtomic` | A transaction's answer, markers, offsets and scheduled messages disagree on its outcome |
| `NothingEndsUnasked` | One commits unasked, or fails before its timeout though nobody has fenced it |
| `InputsCountOnce` | Two commit the same input, or a group's offset falls |
| `ReadersSeeOnlyCommits` | Any node gives a `read_committed` reader an open or aborted record, or hides a committed one |
| `OneKafkaLog` | Nodes store different batches, or a record twice |
| `OrderAndTimesAreKept` | A transaction's records change their order, or a scheduled message comes early or passes one that is due no later |
| `OnlyWhatIsDueGoes` | A partition's start passes a committed record that was not deleted, has not expired, and is its key's latest |
| `DeletedStaysDeleted` | A fetch gets a record whose deletion was acknowledged before it was sent |
| `Progress` | One stays open after the faults have ended, or compaction leaves a key two records |
