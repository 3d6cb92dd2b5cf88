# Refusing steps that harm clients

A drain, upgrade or `retire` makes kafkajs, kafka-go and an idle Sarama rejoin, and a member with no commit then skips records.
Old Sarama producers reorder or fail. The manual said so, but no command did. The plan warned of every producer without
idempotence, even for topics that a wave left out.

## What counts as harm

| Option | Why not |
|---|---|
| Refuse for every library with a caveat | Nearly every realm would need `--accept clients`, which would then protect nothing |
| Refuse for producers without idempotence | They come through a planned step whole unless a packet is lost or they pause |
| Refuse for every member whose connection knows of a missing commit | A connection that has reopened since the join knows nothing, and Sarama opens one at each move. An empty partition needs no commit |
| **Refuse only where the step alone loses, skips or reorders** | Chosen. `Risks` has the table |

So a connection only raises the suspicion. `RejoinCheck` then asks the coordinator for the member's assignment and commits, and each partition without one for its bounds.
The first version trusted a connection that had joined and had been told of no missing commit. Its test's member had not asked yet, and passed the gate.

`retire` checks before it asks the nodes for their dependent clients, since that question is what makes them send the last ones on.
An upgrade records that it spares clients, and not that harm was accepted. A node of an earlier release starts an upgrade without either, and its upgraded peers must not then halt it.

## The roster

A request costs a clock reading and a comparison, and a batch or an answer a few additions. A connection hashes its names and takes one lock at its first request, and again takes it at its close. That cost was not measured.

A listing is cut into pages by ranges of the clients' hashes. Each node picks a range that holds about its share of a page, and the asking node keeps the shortest.
So nothing is sorted, every client comes whole in one page, and no node holds more than a page.

With 40,002 connected producers on three nodes of 512 MiB, three more nodes, and everything on three shared cores:

| Command | Seconds |
|---|---|
| `baton clients --json`, 12 MB | 2.7, 1.8 and 1.4 |
| `baton clients` | 1.9 |
| `baton move plan` | 1.0 |
| `baton drain --no-wait` | 0.62 |
| `baton status`, which asks for no clients | 0.60 |

## Traits

Handlers tested libraries in some 30 places. `ClientIdentity` now turns evidence into a set of traits when the evidence changes, and they see only those.
`Origin` still sends its own flags between nodes.
