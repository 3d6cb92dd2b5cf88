# Links that reset, in place of retransmission timers

## The problem

A node has thousands of replicas, most of them idle at any moment. They must cost no messages and no timers, yet recover from
any lost message. Forwarded produce requests must also keep their order.

## Options

- **Timers for each exchange**, as in most Raft code. Appends, routes, reports and forwarded calls would each need their own,
  and forwarding would need sequence numbers besides.
- **Number the envelopes between each pair of nodes.** A gap, a restart or a change of liveness resets the link at both ends, and
  each part sends again what it still needs. Heartbeats reveal a lost last envelope.

## Choice

The second. A reset costs a pass over the node's replicas, which is cheap as TCP loses nothing until a connection breaks.
Silence is counted in the node's own heartbeats, so a node that was paused does not suspect all its peers when it wakes.

## What failed

With no timers, a message that is ignored is a hang. The simulator found two in its first 3,000 seeds, both as a move stuck in
`shadowing`: a snapshot that was refused in silence, and an acknowledgement dropped for coming from a later leg. The rule now is
that every append that asks for an answer gets one.

A reset at every gap was wrong too. Under heavy loss and reordering, each reset's traffic made more than one new gap, and three
seeds in 100,000 drowned in them. Gaps now reset a link once for each heartbeat.

## The design as built

A node sends frequent heartbeats only to the nodes that it depends on, and a controller to all (`HeartbeatTimer`). So
those that must act on a silent node miss it first. Until the rest do, their `status` and Metadata show it as up.

A peer is down when its connection closes, when it restarts, or when either side misses heartbeats. The members of the
partitions that it led then stand for election, with a pre-vote. A leader without a quorum steps down. A new leader
announces its route to every node (`RouteTable`). A node that it may not have reached asks the others, and one that a
route names but that no longer leads stops serving that partition (`StaleRoutes`).

Each node tells the others which of its neighbours it cannot reach. A leader that stays cut from a member or a planned
node hands over to a member that reaches them all (`Handoff`), and a call goes round a broken link through such a member
(`Calls`). If no member reaches all planned nodes, the handoff goes ahead with a majority of them, and the others count as down.
A second process with the id of a node that is up is ignored.

## Details that the manual leaves out

These are as of 0.11.0.

### Failure detection

Every node has a **link** to every other, which carries the messages of all their partitions. A link delivers in order,
and is reset at both ends whenever something may have been lost. Each partition then sends again what it needs, so an
idle one costs no messages and no timers. Partitions hear of a reset busiest first, and each before its next message (`LinkResets`). A node has at most 128 elections and 128 renewals under way (`Window`). A link sends less often as its round trip lengthens, and as its node has more writers and busy peers (`SendPace`).

A peer is down when its connection closes, when it restarts, or when either side misses heartbeats. Those are frequent only between nodes that
depend on each other, so `status` and Metadata elsewhere show a silent node as up for longer. The members of the partitions that it led stand for
election, with a pre-vote, and a new leader announces its route to every node (`RouteTable`). A leader without a quorum steps down.
A close counts as a crash only if both ends saw the same addresses (`Handshake`), and that node's admin port does not answer (`LivenessProbe`).
Silence counts after 0.6 s. If the peer is short of CPU, or either end of network, it counts after 1.8 s, and after 5.4 s while another node still hears the peer. A peer in another region gets eight round trips more (`Patience`).
Through a long turn of the protocol loop, another thread keeps a node up for at most 1.8 s (`BusyNotices`).
Leaders and calls go round a broken link through a member that reaches both ends.

Each node tells all others which of its replicas have all their history, in batches of changes (`HistoryReports`). [What Kafka's tools are shown](replicas-in-sync.md)
rests on that (`ShownReplicas`), and so does `/readyz` (`RestartWatch`).

### Limits between nodes

Whatever is dropped here is sent again.

| What | Limit | Past it |
|---|---|---|
| Sent to a peer, and not yet confirmed | 16 MiB of live messages, and 2 MiB of snapshots and records | The rest waits |
| Snapshots that wait to be sent | 2 MiB on a link, and a 32nd of the heap | Others are built in their turn |
| Committed entries kept for a lagging member | 32 MiB for a partition. A sixth of the heap, up to 256 MiB | It gets a snapshot, at most once in 30 s, and copies the records |
| Reads for copying older records | A node asks for 12 at a time, or one for each 64 MiB of heap, and answers 48. Batches over 900 KiB share a sixteenth of its heap, up to 128 MiB | The rest wait |
| Reads for another node's consumers | 6 MiB for each peer, and a 32nd of the heap in all. Look-ups by time have half as much again | The rest wait, behind copies and deliveries |
| Waiting for a connection | 256 frames or 4 MiB | Later ones are dropped |
| On one connection | 64 MiB unsent, or 2 s unacknowledged by TCP | It is closed |
