# An acknowledged config came back after it was undone

**Found by** a model tester that followed the leads of a model's review.

**How it showed.** Clients set `retention.ms=1000` and then `-1`, and both were acknowledged. The catalog's leader was
paused for 3 s meanwhile. When it woke, `1000` was back and the topic's records expired. A revoked grant came back in the
same way.

**Cause.** The asked node repeated its call at the new leader. The old leader still had the first copy, and passed it on
when it woke. A change had neither an identity nor an age, so the catalog took it for a new one.

**Fix.** The asked node reads its version of the catalog, then checks that the sender is still waiting, and sends the
change with that version and a random id. The leader (`CatalogService`) answers a known id as it did the first time. It
refuses any other change whose subject has changed since that version. The asked node then starts again, so two clients
that change one topic at once both succeed. A subject is a topic's name, a user, an ACL, a node or the move.

- Every copy of the catalog remembers recent subjects and ids as it folds (`RecentChanges`), outside the state. Had only
  the leader remembered them, each failover would have refused all changes in flight. The fold ignores the new fields.
- A DeleteAcls that matches nothing still commits, and keeps out older additions that its filter would have matched.
- `Calls` sends a change, or sends it again, only while its sender waits. For a peer's call, that ends when their link
  is reset.
- A connection's changes run one at a time, or one that started again could be overtaken by the next.

One subject for all of access was rejected on paper: each of N concurrent changes would have needed up to N tries.

**Cost.** Changes of one subject take a round trip each, one after another. A change that meets both a failover and
another change of its subject is answered "unknown". A leader of an earlier release checks nothing.

**Test.** `CatalogStoriesTest.aChangeNeverComesBackWhereverAPauseCatchesIt` pauses the asked node or the leader after
each event of a forwarded change, for configs, topics, ACLs and drains.
