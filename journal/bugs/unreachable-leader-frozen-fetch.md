# A former leader that could not reach its successor froze its consumer

**Found by** the model tester of the review's leads.

**How it showed.** After a move, with the link to the new leader cut, the old one answered a consumer with no records
and no error.

**Cause.** With no leader to send it to, a fetch was served from the local replica without a time limit, though that
got no entries.

**Fix.** That lasts for 2 s after a change of leader, or while the partition is on its way here from a leader within
reach. Then the fetch is refused, and the client finds the leader in Metadata. See also [the deposed
leader](clients-stuck-on-deposed-leader.md).

**Cost.** A follower serves no consumer while the partition's leader is down.

**Test.** `SheddingTest.servesFromItsShadowForAMomentWhileTheLeaderIs`.
