# One follower inherited all of a dead leader's partitions

**Found by** a model that traced a wait of 20.7 s in `scripts/measure stress-kill`.

**How it showed.** The killed node had led 192 partitions, and one of its two followers won all 192 elections. That node then led half of the cluster's
partitions, and its writes queued for over 20 s. It won all 91 at the next source's kill too. In a run where the elections went 110 to 85, the worst wait was 6.1 s.

**Cause.** Each partition ranks its followers by a hash, but only a delay of 40 ms enforced the rank. A busy node's turns take 100 to 300 ms. So the other
follower's pre-votes were there before its own timers fired, and it granted them.

**Fix.** A voter that ranks ahead of a candidate, and has the same log, refuses it once and stands itself (`Election.isOutOfTurn`). It does so only
where its vote is needed, as a rival could otherwise split the votes.

**Cost.** Such an election takes one more hop. With five replicas a quick member can still win more than its share.

**Test.** `RepairStoriesTest.bothFollowersShareTheWorkOfADeadLeader`. With one follower in a turn of 150 ms, the other won 100 of 100.

**Wrong guess.** The write's trail read `connect 1001 16815`, which suggested that the restarted node held connections before it served.
A batch behind retries only keeps the label of its last obstacle. The earlier wait of 19.6 s had a trail of that shape, but its logs are gone.
