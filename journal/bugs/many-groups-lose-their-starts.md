# kafkajs groups that started together lost their starts

**Found by** a model tester of groups, who had [the count of look-ups](go-start-at-end-skips.md) to break. No release had it.

**How it showed.** 50 kafkajs groups started at the end of one partition and paused. A record came, and the leader got SIGTERM. From 8 to 23 of them skipped it, and none on 659b7cb5.

**Cause.** A leader kept 64 events for a partition, and a member takes two. The oldest went before their coordinators had asked.
By reading, `admin.fetchTopicOffsets` under a member's client id also took its start back, as it asks for the earliest offset too.

**Fix.** A leader keeps 4,096 events for a partition. A later look-up of both bounds casts no doubt on a kafkajs member, which asks for one.

**Cost.** Up to about 250 KB for a partition on which 2,000 members start within a minute. There is no limit for the node as a whole.

**Tests.** `StartingPointTest.aThousandGroupsThatStartWithItChangeNothing` and `BoundLookupsTest`.
