# Handoffs that could not be made starved those that could

**Found by** a second reading of [the queue of handoffs](../one-queue-of-handoffs.md), before its release.

**Cause.** Each round proposes from the start of the catalog, up to a limit, so whatever cannot go gathers at the front.

| What could not go | What followed | Fix |
|---|---|---|
| The partitions of one source that could not hand over | They filled the limit, and 688 of another source's 1,200 never moved | Each leader may always propose its even part of the limit |
| Over 1,000 partitions that found no seats | No later partition was looked at | Past that many, a round tries a sample, and the next round another |
| Repairs of partitions without a quorum | They took their leader's places, eight a round, ahead of those that could be repaired | They are not proposed while the controller and the leader both miss a majority |

A proposal could also be sent, up to a round later, to a node whose disk had run low. That now wakes the controller.
And where all sources were full, all were equally urgent, so the heaviest did not go first.

**Tests.** `HandoffQueueStoriesTest` has one for each.

**Open.** Proposals that wait for one full target can still fill the limit, once the other targets have a tenth more seats than the mean.
