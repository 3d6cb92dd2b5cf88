# A few descriptions at once filled the coordinators' heaps

**Found by** a model tester (the review's leads).

**How it showed.** Sixteen DescribeGroups of 1.6 kB, each with an answer of 24 MB, killed two of three nodes.

**Cause.** Nothing counted an answer before it was built, encoded and queued for a peer.

**Fix.** A request says how much room its node has, and the coordinator encodes no more. It first gets 32 KiB, for free.
If that is too little, its node asks again in one of a few rooms of 1 MiB, and then in the single large one, which is
filled a shard at a time (`AnswerRooms`). A room is held until the answer is in its socket's buffer.

**Cost.** A large answer takes up to three tries, and waits its turn. One optional field between nodes: older
coordinators ignore it.

**Test.** `CostlyRequestTest.aLargeDescriptionIsBuiltOnlyWhereThereIsRoomForIt`, and `LargeGroupAnswersTest`.

**Not taken.** One description at a time on each node: one shard without a leader would hold up every monitor for
seconds.
