# Thousands of clients that asked a new leader for Metadata filled its heap

**Found by** a model tester, who had the fixes for memory to break. The fix for [a returning leader](returning-leader-reorders.md) had brought it in.

**How it showed.** A node of 256 MiB gained 1,200 leaders, and its peers paused for 0.8 s. Then 5,000 new connections each asked for Metadata.
The node ran out of memory in 3 of 4 runs.

**Causes.** A request that waited for the quorum kept a callback for each partition, and a timer kept those alive afterwards. And the quorum's answer
released all requests at once, so that many had their own view of the topic in the heap together.

**Fix.** One check covers all the partitions that a request is the first to need, and a request waits for one check at a time (`NewLeads`).
Released requests build their answers in turns (`AnswerTurns`).

Metadata for all topics had skipped the check, although Sarama's producers ask for it by default. It now takes it too.

**Cost.** For 10 s after a node has gained a partition, a new connection's listing of all topics waits for a quorum read.

**Test.** `UnreadWritesTest.metadataThatAwaitsAQuorumKeepsNothingForEachPartition` and `itDoesSoInMetadataForAllTopicsToo`. Only the run on real
processes covers the turns.
