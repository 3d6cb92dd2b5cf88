# A move makes Sarama and kafkajs groups skip messages on partitions with no commit

**Found by** the model tester of clients and connectors.

**How it showed.** Groups that start at the end, as both do by default, never got 9 to 15 of 240 messages.

**Cause.** Both rejoin when they are sent to a new coordinator, and kafkajs also for a new leader. A rejoin drops their
positions. They commit only what they have read, so they ask for the end again.

**What was tried.** This is open. Nothing but a refusal moves them, so the rejoin cannot be avoided. To keep the
position for them, a node must know whose it is. A Fetch names no group, comes on another connection, and mostly to
another node. Address and client id are shared by every group of a host with default settings, so one group would be
given another's position, and one that starts from the earliest offset would skip its backlog. The coordinator could
store the end when it first says "no offset", but it is not told whether the group starts at the end. An older answer to
ListOffsets would be wrong for everyone else of that name.

**Test.** `KnownClientFailuresTest.aMemberThatCommitsNothingIsNotMadeToRejoin`, which is expected to fail.
