# A deposed leader held its clients for as long as a cut lasted

**Found by** the model tester of the promise record.

**How it showed.** A zone of two nodes was cut from four others. Its old leader gave consumers "no new records, no
error" and named itself in Metadata, so that producers stayed too.

**Cause.** Only a leader announces a route, so the old one never heard of its successor, and "led here" meant only that
the route named it. A node counted as cut off only if it reached no other.

**Fix.** `StaleRoutes` notices a route that names this node while it has not led for 1.5 s.

- Fetches of such a partition are refused, and a drain no longer counts it as led.
- The node asks the peers that it reaches for a newer route, with a new message that earlier builds ignore. It does the
  same, 1,000 a second at most, for other routes with a member that it cannot reach. That also mends the old routes of
  a node that started while a leader was out of its reach.
- Until it knows, Metadata names the members that it cannot reach, in turn. The suggested "no leader" would keep a
  client asking the same node.
- A node that leads nothing and reaches no cluster's majority is cut off, and closes its clients. One that still leads
  something keeps them, as its partitions have their quorums.

A replica that is behind a consumer's offset also gave its own end as the high watermark. It now gives
`NOT_LEADER_OR_FOLLOWER`.

**Cost.** A partition without a leader can no longer be read at its last one. A node looks at the routes that name it
twice a second.

**Tests.** `RouteStoriesTest` and `DeposedLeaderTest`.
