# Checkpoints are journal records

## The problem

Old journal files must go, recovery must be short, and an idle partition must not pin a file.

## Options

- **A checkpoint file for each partition.** Thousands of fsyncs for each round, a second format, and an ordering rule between
  those files and the journal for each way that a replica can change.
- **Append every replica's state to the journal again**, flush the store, and drop what came before. Installing a snapshot is
  the same record, and there is one order for everything.

## Choice

The second. It rewrites idle replicas too, so a round starts only after four times its last size has been written, and at least
128 MiB. Recovery replays about that much.

One trap: a replay must not repeat the removal of a dropped replica's records, because the partition may have come back since,
and copied history is not in the journal. Removals are made once, after the replay.
