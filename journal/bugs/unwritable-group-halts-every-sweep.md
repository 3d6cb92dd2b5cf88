# A group with an odd id halted its coordinator at every sweep

**Found by** a model tester (limits and guards).

**How it showed.** A commit under a long id that was not UTF-8 was stored. Every listing then failed, and the sweep
halted the node ten minutes into each term.

**Cause.** That of [the Heartbeat](heartbeat-halts-coordinator.md). A local commit was never encoded, and Baton's
own key has no limit, but Kafka's tombstone has.

**Fix.** The port refuses the id. A coordinator drops such groups as it loads, and the sweep survives a refusal for any
one group.

**Cost.** The offsets of those groups go. No request could ever read them.

**Test.** `CostlyRequestTest.aGroupThatAnEarlierBuildStoredUnderAnUnwritableIdIsDropped`.
