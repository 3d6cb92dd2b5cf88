# Feature level 10 is the floor

## The problem

Builds of every level from 5 up could run beside each other, so each feature of levels 2 to 10 had a gate, a refusal and a second way to
write its entry. No test ran those builds together. The simulator only lowers the number that the same code claims. Two bugs that reused
offsets came from such realms ([`abandon`](bugs/mixed-abandon-leaves-no-gap.md), [`recover`](bugs/mixed-recover-reuses-offsets.md)).

## The rule

A node stays admitted, and does not serve, until its copy of the catalog has level 10. It asks for the raise itself. Four places enforce
that, all by `NodeDirectory.hasOldestLevel`:

| Place | Below level 10 |
|---|---|
| `Lifecycle` | No Kafka port, and no group or transaction coordinator |
| `LeaderServices` | A user's partition elects a leader, but has no service: no writes, retention, deliveries or compaction |
| `Controller` | No plans |
| `AdminApi` | Of the changes, only `init`, `recover`, `abandon`, and halting or cancelling an upgrade or raising the level |

`recover` and `abandon` restore control and the catalog, and then wait for the raise. They no longer raise anything themselves.

## Counts

| | Before | After |
|---|---|---|
| Comparisons with a named level up to 10 | 55 | 17 |
| Comparisons with levels 11 and up | 20 | 20 |
| Production lines | | 526 removed, 270 added |
| Test lines | | 195 removed, 210 added |

The estimate was that 45 would go, and 38 did. Of the 17, ten are in the fold, so that old logs fold as they first did. The other seven are
in code that runs before the raise: a leader's first entry (2), the clock's record, a follower's sweeper (2), the store's format, and the
leap of a recovered catalog.

## Options

- **Raise before registering.** Impossible: the raise is an entry, which needs an elected catalog and so admitted nodes.
- **Hold only the Kafka port.** That was the first plan. But an admitted leader already trims, delivers, compacts and takes calls from its
  peers, and the controller already plans.
- **Raise past nodes that have not been started with this build.** It would spare the wait for a cluster that is cut off. But that cluster
  may still be serving on its old build, and would exit when the link healed. The raise cannot be undone, so it waits, and the log, `/readyz`
  and refused commands name the nodes.
- **Let the raise pass an upgrade that is under way.** 0.8.0 refuses that in its fold, so replicas would differ.

## What was nearly missed

- `upgrade cancel` asked for a serving node, the raise waited for the cancel, and serving waited for the raise. Below the floor the cancel
  now needs only a current catalog.
- `abandon` waited for coordinators to abort transactions, and they now wait for the raise, which waits for the lost nodes' retirement. Below
  the floor it goes on with the catalog and retires them first.
- `abandon` kept a move between two other clusters, and told the operator to finish it. Nothing moves below the floor, so where the lost
  nodes hold the level back it now ends that move.
- A starting node gave way to any peer of too old a build, even a signpost. It no longer does. The old signpost itself exits once it hears
  of level 10, as at any raise beyond its build.

## Cost

A realm below level 10 whose nodes last ran a build before 0.8.0 serves nobody until all its clusters are up and linked, or abandoned.

## Tried on real processes

Three nodes were founded by 0.7.0 and rolled to 0.8.0 at level 9, under 200 messages a second. This build's `upgrade` refused, and named
`raise-level 10`. The command of 0.8.0 restarted one node, which waited and logged the remedy. After `upgrade cancel` it raised the level and
served, and a second upgrade finished. All 38,623 messages were acknowledged and read, with no client error, in one run.
`scripts/upgrade-test` from 0.8.0 at level 10 passed its one run: 164,041 messages, and a longest wait of 1.0 s.

Tests: `OldestLevelStoriesTest`, the old levels' cases in the stories of recovery, abandonment and backups, and `FixtureIT`.
