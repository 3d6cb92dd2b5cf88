# A partition stops at one fault while a drained member is down

**Found by** a model's reading, and shown in the simulator.

**Cause.** A drained node keeps its seats for 5 minutes after it stops. Only an upgrade lends them.

**A fix that was taken back.** `SeatLoans` also lent the seats of a drained node that had been down for 5 s, and the story passed. But
`DrainStoriesTest.aDrainedNodeLeadsNothingAndRestartsWithNoElectionOrCopy` then failed. A restart cannot be told from a long stop in its first seconds, and a loan
costs each partition two handoffs and pauses its compaction.

**Left to try.** Lending after a minute would shorten the exposure, but not end it.

**Test.** `StalledPartitionStoriesTest.aPartitionOutlivesAFaultWhileADrainedMemberIsDown` is expected to fail.
