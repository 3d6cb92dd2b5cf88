# A move could kill a target with smaller heaps, or make it refuse batches

**Found by** a model developer, by reading.

**How it showed.** `move plan` passed a move from large heaps to small ones. The target's nodes then had to hold whatever
state came, and producers got `MESSAGE_TOO_LARGE` for batches that the source had taken.

**Cause.** Limits follow each node's heap and refuse only growth. Nothing compared the two clusters.

**Fix.** Each node's count for a move has its heap, the state that stays, and the state and largest batch that would
leave (`HeapTally`). One rule judges them (`TargetHeap`): for the plan, for the start, and every 5 s for the controller,
since state grows while a move runs or is paused. `move status` gives the cause.

**Cost.** A move's first handoff waits for one count, of up to 1 s. A move back to smaller heaps can be refused too, and
no `--accept` overrides that. The sizes are estimates, and assume an even spread. Nodes of earlier builds give none, so
the plan then only warns.

**Test.** `SmallTargetStoriesTest`.
