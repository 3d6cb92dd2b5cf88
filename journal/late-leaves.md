# A leave that arrives after its member is back

## The problem

No client repeats a request to leave, so a node does, for up to 20 s. That was thought safe, since clients wait 30 s for the answer.
But a client whose connection has closed waits for nothing, and Java's KIP-848 member keeps its id for life. A leave names no epoch. So
it could evict a member that had joined again, whose partitions then had two readers until its next heartbeat.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Drop a leave once its connection has closed | Brings back the 45 s wait that the repeats are there to avoid |
| Compare the ages of the two connections | Needs two nodes' clocks to agree, and a wrong verdict costs those 45 s |
| Log each member's connection in the shard | Exact across coordinators, but a new stored key with its own clean-up and feature level |
| Hold every leave that a new coordinator cannot judge | Would hold up members that close just after any planned handoff |
| Hold only a doubtful leave, until its member has been silent for two heartbeats | Chosen. It stores nothing, and a wrong doubt costs at most 6 s |

That left a leave that is late without having been repeated, and reaches a coordinator that has yet to hear from the member. So the shard now
logs each join's connection and token after all. It needed no feature level, as 0.1.0 ignores the key. A leave that is not known to follow the join is held too.
