# A move made Sarama and kafkajs groups skip messages on partitions with no commit

**Found by** the model tester of clients and connectors.

**How it showed.** Both start at the end by default. While each of 240 partitions got its first record during two moves, Sarama's groups
never got 36 to 49 of them, and kafkajs's 27 to 92.

**Cause.** Both rejoined when they were sent to a new coordinator, and kafkajs also for a new leader. A rejoin drops their
positions. They commit only what they have read, so they ask for the end again.

**Fix for Sarama.** It is not made to rejoin. Its heartbeats are forwarded, and its next commit is stored and then answered with
`NOT_COORDINATOR`. That makes it look its coordinator up, for its heartbeats too (`GroupTraffic`).

**Fix for kafkajs.** Only a rejoin changes its coordinator. So nodes note where its consumers wait at a partition's end (`Places`). For a minute
after a change of leader or coordinator, one that asks for the end is given that place, for which a new leader asks the old ones (`Rejoins`).
That is asked only by a group that starts at the end and has no commit, so no node has to know either fact.

**What failed.** The coordinator could store the end when it first says "no offset", but it is not told whether the group starts there.
Sarama cannot be given a place: it asks for the end even when it has a commit, and takes a commit past the answer for out of range.

**What remains.** A Sarama member that commits nothing must be refused before its node goes, and its group may then skip.
`KnownClientFailuresTest.aMemberThatCommitsNothingIsNotMadeToRejoin` is expected to fail. Nor is there a place for kafkajs with `readUncommitted`, whose
look-up is that of an admin client, or if the old leader is down or runs an earlier build.

**Cost.** kafkajs now gets a first record twice if a rejoin overtakes its commit, as it does any other: 1 to 4 of the 240. Such a Sarama member holds a drain for 10 s and `retire` for 60 s. A fetch names no group, so places go by address, user and client id.
During a move, a kafkajs group that never commits, or a new one of the same name, can get records from up to a minute or so before. An optional field between nodes.

**Tests.** `LibrariesTest.aSaramaMemberIsSentOnByItsCommitAndNotByItsHeartbeat`, and `RejoinTest`.
