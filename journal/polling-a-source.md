# Knowing a Kafka as its client

## The problem

A realm that is [only a client of Kafka](adopting-as-a-client.md) cannot read its metadata log. It gets answers from single brokers, which have no order,
may be stale, and leave out whatever an ACL hides. The catalog must still follow Kafka, and one wrong deletion destroys a topic.

## The view

`KafkaPoll` asks for Metadata and ACLs twice a second, and for configs every 5 s or on demand. `PolledImage` puts the answers into the image that the log would give.
So the code that compares Kafka with the catalog, objects to configs and holds up expiry is that of [the first way](adopting-kafka.md).

| Rule | Otherwise |
|---|---|
| One broker gives all answers, for as long as another lists it as alive | Two brokers' answers alternate. One that is cut off from its controller answers for ever |
| A poll takes its offset from the catalog's, and copying it raises that past all polls that began before | A new envoy's older poll undoes a revocation |
| A topic is gone only if every listed broker, asked by name, knows none or one with another id | A lost right to describe it deletes it |
| Kafka's word deletes a topic only once every partition has logged `Discard`, which a cut one refuses | An operator who tidies up Kafka after the cut deletes the only copy. A deletion through Baton takes both |
| Kafka's configs never make a cut topic keep less (`KeptRetention`). A change through Baton is made on both sides | An operator who frees Kafka's disks after the cut empties Baton too |
| Before Kafka 3.1, Metadata on the same connection confirms the id after each fetch that has records | A fetch by name appends a later topic's records to the copy |
| Baton's port closes the connections of its own clients of Kafka | With Kafka's name pointed at Baton, a node cuts at the end of its own copy, and writes back to itself |
| A topic takes for its own what it inherits from a broker's config that is not shown | It expires after Baton's seven days |
| A denial for a principal that is no user is refused | Another authorizer binds the members of a group by it, and Baton would admit them |
| Topics without ids are refused | A later topic of the same name cannot be told apart. It takes an `inter.broker.protocol.version` below 2.8 |

Before Kafka 4.1 a Produce request has no topic id. So for up to one poll, a batch can be forwarded or written back into a later topic of the same name. It is never acknowledged.

## The move

The rivals were reasoned about, and not built.

| Question | Choice | Rival, and why not |
|---|---|---|
| When do copies begin? | At `init`, unless Baton would let clients do more than Kafka does | At `move start`. Applications can come only after the copy, so an idle topic would be fenced before its producer could |
| Can a move go without a hold? | No. The release needs a move of everything, and waits for the groups | A released topic gets no more records on Kafka, and a group that is still there would wait in silence |
| How is Baton left? | A move of everything to Kafka, and its release | `move back` rehearses a return under running applications, so it must not end their groups |
| When is a broken copy made afresh? | Only after that, when Kafka has the groups' offsets | At once, as in the first way. But the commits of groups on Baton lie in the topic |
| Whose are the users? | Baton's own. Only ACLs are copied | Kafka shows a client no credential and no super user |
| Topics with `LogAppendTime` | Refused | Kafka would stamp what is written back anew, so the two logs would differ |
| Producer ids | Baton's lie above 2^51, and Kafka's rise from zero | Asking Kafka for each makes every new producer wait for it, and hides which batches are direct |

## Fetches

Each forwarded write waits for its partition's next fetch. So every broker has three connections for reading (`Reads`): for partitions that had a record in the last 3 s,
for idle ones, and for history. A write moves its partition's waiting read to the first. Appends take any free one of eight.

A call fails as soon as a poll names another leader. With each of three brokers frozen in turn, which Kafka replaces after 9 s, the worst waits were 9.5 to 9.8 s,
and 10.9 to 11.6 s when calls waited for the link's timeout. That was one run each. An earlier run of the latter kind, whose frozen broker was a controller too, waited 16.9 s.

One broker of Kafka 4.4 with 3,006 partitions and 512 MB was adopted once, on four shared cores. The catalog took 21 s with the nodes' start, the copies 27 s, and the cuts 8 s at 500 a second.
With no client, each node then used a tenth of a core, and the broker 0.4 with only its first compiler. Fetch sessions would lower that, and are not used.

## Wrong guesses

- **One batch a round trip is enough to write back.** With three brokers, three nodes and the bench on four cores, the busiest of 24 partitions got 55 batches a second at 500 messages a second.
  Kafka took no more than that, so `move back` did not end in 30 s. A warning in the plan was built and removed again, as writing back now merges batches.
- **The report can wait for Kafka to reach Baton's end.** It then took minutes. It now compares what Kafka has, which must include all that was copied.
- **A topic is gone once Kafka has answered its deletion.** On 3.6 a broker still listed it, and it came back on Baton for a moment. A deletion now waits up to 5 s for all brokers.
- **The envoy must pace the start of copies.** Leaders already take turns at history, and the limit only delayed new topics.

## What is missing

- Configs of groups are not copied, as only Kafka 4.1 lists them.
- Every node polls. An answer has all partitions, so that costs Kafka more with each node.
- A poll can be stale once, if a broker that is cut off is chosen just as the last has failed.
- A consumer without a group that still reads Kafka is not noticed, and gets nothing after the release.
