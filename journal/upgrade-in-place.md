# Who drains a node, and where the feature level lives

## The problem

An upgrade must take every lead off a node, restart it with another build, and allow a way back. The plan gave both jobs to each
cluster's control partition: the controller would plan the handoffs, and control would hold the feature level. The options below
were weighed by reasoning, and only the chosen ones were built.

## Draining

| Option | Verdict |
|---|---|
| The controller sends a `Plan` with another leader | A partition has room for one plan, and a move may be using it. SIGTERM would depend on a controller, which may be the node that is stopping |
| The leader steps down, and the others elect | Clients wait for an election, and requests in flight have an unknown outcome |
| The leader renews its leg with another member first | Chosen. A renewal already leaves a plan waiting, asks nobody and copies nothing. It is one more case in `Handoff`, and works for control and the catalog too |

## The feature level

With a level for each cluster, a partition that moves from level 2 to level 1 carries entries and state that the target cannot
fold. Going the other way is no better: the source shadows the target while it drains, so the first level-2 entry there would halt
the source, and `move back` would be lost. Every node of the realm also folds the catalog.

| Option | Verdict |
|---|---|
| A level for each cluster, and moves only between equals | The catalog still needs the lowest of them, and the usual move, to a newer build, would be refused |
| A level for each partition | A third thing to raise, and to get wrong |
| One level in the catalog | Chosen. Raising it and enlisting a node are entries of one log, so a downgrade cannot race with it |

The price is that a new cluster cannot use its new features until the old one is retired or upgraded.

The catalog alone cannot keep an old build out. A journal may hold a level-2 entry of a data partition before the catalog's own,
and a blank node is fed entries before it has a catalog. So such entries, and every envelope, state their level (`FeatureGate`).

## The upgrade's driver

Only the operator's command can restart a node, but it must be free to die. So the catalog holds the steps, any node judges the
next one, and the command only asks and restarts. A lease of 8 s keeps two commands apart. The lease is a courtesy, as clocks may be
wrong: a replaced command is refused by name.

## Wrong guesses

- That `undrain` might as well bring a removed node back. A late one could then put a destroyed node back in service, where it counted
  towards the three that a decommission must leave. Removal is final.
- That a wave's share of leads could be summed. In the simulator a zone passed as loaded while one of its two nodes led nothing.
- That a stop is safe if the others have a quorum now. Two operators would each be told yes, so other drained nodes count as stopped.
- That a node which no route names is not needed. In one simulated run of a thousand, a node that had just restarted had no route for
  the other cluster's control, and removed one of its members. That cluster then could not restart. Removal now needs every route to
  have a live leader, in the incarnation that it names.
