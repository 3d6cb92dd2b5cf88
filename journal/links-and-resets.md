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
