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

## Details that the manual leaves out

These are as of 0.11.0.

### The list of clients

This lists each client's id, user, host, listener, library, topics, rates and risks, and when each cluster last saw it. [The page](../docs/monitoring.md#the-web-page) shows the same.
Processes that share a client id, user, host and listener count as one client, so give each application its own `client.id`. The JSON is an array of
`clientId`, `user`, `host`, `listener`, `library`, `topics`, `moreTopics`, `groups`, `connections`, `messagesPerSecond`, `readBytesPerSecond`, `risks` and `lastSeenMs`.

Until it restarts, a node remembers one client that has left for each 32 KiB of its heap, up to 100,000. A client shows 50 topics, 20 groups and 200 characters of each name, with `?` for a control character.

A step that would harm a connected client names it, up to 200 of them, and is refused before it sends anyone on. `--accept clients` overrides that.
An upgrade checks again before each drain, and halts. SIGTERM is never refused.

| Risk | Client | Refused |
|---|---|---|
| skips when its node stops | A group member of kafkajs, kafka-go or an unnamed library, or of a Sarama that is not committing, that has [a partition with records and no commit](../docs/clients.md#when-a-member-must-rejoin) | A drain, upgrade, decommission or `retire` of the node that takes its heartbeats, or kafkajs's fetches |
| reorders, or fails, when its node stops | A Sarama producer before 1.50, or a [transactional](../docs/clients.md#transactional-clients) one | The same, of a node to which it writes |
| hangs when its node returns | A [transactional](../docs/clients.md#transactional-clients) kafka-python with its default `client_id` | The same, but not `retire` |
| loses writes when its node stops | A producer without acknowledgements, of Sarama or an unknown library | As for Sarama |
| repeats a transaction when its node stops | A kafkajs client that commits offsets in transactions | The same, of a node from which it fetches |
| skips at a new leader | A KIP-848 consumer of Java before 4.0 | The same, of a node from which it fetches, and a move of its topics |
| listener missing | One whose [listener](../docs/security.md#listeners) some nodes lack | The same, of the last nodes that have it, and a move of its topics to one that lacks it |

The other risks need a fault too, or cost only time, so they refuse nothing. A missing idempotence is one of those.
