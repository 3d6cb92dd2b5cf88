# A commit that fell to 0 was the bench's own

**Found by** the bench, in [the large runs](../northwind.md). The model tester of the core reproduced it on four nodes.

**How it showed.** After its leader fell silent, a light group's commit fell to 0, and it read no more of that partition.

**Cause.** The consumer waited 30 s for the silent node, and a retention of 15 s overtook it. The broker's own answers showed
a start offset past the group's commit, so its OFFSET_OUT_OF_RANGE was true. The bench's light consumer then goes to offset
0, which is out of range too, and commits that. With a retention of ten minutes no commit fell. The load host that counted
violations at a steady rate fits the same cause, but its report is lost, so that is an inference.

**Fix.** None in the broker, which stored what the client committed. The light consumer now resets to the log's start, as the stock one does, and
[the bench names](../judging-large-runs.md) retention's overtaking and a false out-of-range apart.

**Test.** `CrowdTest.aGroupThatRetentionOvertakesGoesOnFromTheStartAndIsNotTakenForLoss`.
