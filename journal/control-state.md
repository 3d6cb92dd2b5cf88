# What control keeps, and what it does not

## The problem

The plan was for each control partition to record every partition's seats, the move, a copy of the catalog and a reserve of
producer ids. Each is a second copy of something, which must be kept in step across a link that can be cut.

## Choices

| Planned | Built | Why |
|---|---|---|
| Seats in control | The controller reads the routes | A partition's log already says who keeps it. A `Plan` names the placement version that it was made for, so an old route can only get it refused |
| The move in both control partitions | The move in the catalog | One record gives one move at a time, so two operators cannot conflict. Every node shadows it, so both clusters have it on disk |
| A copy of the catalog in control | Every node is a shadow of the catalog | Shadows exist already, and the relay sends it across the link once |
| Producer id blocks from the catalog, with a reserve | An id is the cluster's number, a block from its own control, and a counter | No allocator to wait for, and nothing to run out during a cut |
| A message that dismisses a former member | A node drops a replica when a route at least as late as its own does not name it | A route is folded from committed entries, and reaches a node that was down for the release |

Floors stay in control, as they must be read through a quorum.

## The catch

Retirement is judged from routes, which may be old. A partition that shows as being on the new cluster might be about to seal
for a cancelled move back. So each partition records the latest move's id and refuses earlier plans, and retirement needs that
id in every route.

## Wrong guesses

- Repair alone seemed enough. After one restart and one freeze, a single node led all 40 partitions of a test, and a node that
  had been replaced came back to no seats at all. The balancer was added for that.
- A retired cluster's move could be left paused, with nobody able to resume it. Retirement now ends the pause.

## The controller's duties

| Duty | Rule |
|---|---|
| Placement | Members are spread over zones and hosts, and then by seats and bytes (`Loads`), on disks where they fit (`DiskLedger`). The controller polls for sizes (`DiskPoller`). Each node shares its partitions with a few peers: enough to divide its leaders when it goes, and few enough that messages to each are batched |
| Repair | A member that stays down is replaced. Its history is copied once it has had time to return (`StandIns`) |
| Upgrading | The seats of nodes that are to restart are lent to spare nodes, which take only new entries (`SeatLoans`) |
| Balance | Seats and leaders go from the busiest nodes to the idlest. A node that stays full gives some leaders to those that have had clearly more room (`LeaderOffload`) |
| Moving | Partitions whose leader is full, or that have a member down, go first (`Mover`) |

None has a pace of its own. All propose to [one queue](one-queue-of-handoffs.md).

## Changes that come late

A change can lie at a paused node while its sender gives up and does something else. So the asked node reads its version
of the catalog, and then checks that the sender is still waiting: its end acknowledges a byte (`ClientLivenessCheck`), the socket is
open, and no loop has stalled (`Sender`). The leader refuses the change if its subject has changed since that version, and answers a repeat as it did the first
(`CatalogService`). After such a refusal the asked node starts again.
