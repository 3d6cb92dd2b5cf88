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
