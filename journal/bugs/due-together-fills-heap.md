# Scheduled messages that fell due together killed every node

**Found by** the model tester of limits and guards.

**How it showed.** 300 partitions had 1,000 messages of 2 kB each for one time. All three nodes of 512 MiB ran out of heap,
and again after restarts, with no client connected.

**Cause.** One partition's round of deliveries was bounded, at 4 MiB, and nothing bounded the number of rounds.

**Fix.** A round takes its bytes from a `WriteBudget` of the node, a 32nd of the heap, before it reads, and gives them back
when its entry has committed. The messages' sizes are not known before the read, so it takes the lesser of 4 MiB and all
the partition's pending payloads. An estimate from their mean size would let more rounds run, but a few large messages
among many small ones would defeat it. A round starts with one read, and makes as many at once as those so far suggest
will fit. Deliveries have a budget of their own, so they do not wait behind producers.

**Cost.** A burst of deliveries queues. A round can still pass its share by the size of the messages in its last reads.

**Test.** `BudgetStoriesTest.messagesThatFallDueTogetherAreDeliveredInTurn`.
