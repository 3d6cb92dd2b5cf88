# Large scheduled messages that fell due behind small ones killed one leader after another

**Found by** the model tester that checked its record of clients' requests.

**How it showed.** With heaps of 512 MiB, four partitions each had 40 small messages and then 16 of 10 MB for one time, none next to
another in its lane. The leader ran out of memory, then its successor, and both again at each start.

**Cause.** A round of delivery guessed from its reads so far how many more would fit, and gave each unlimited memory. After 16 small messages
it read 16 large ones at once, against a charge of 4 MiB.

**Fix.** Each read gets a part of the round's bytes, and the store refuses a message that is larger before it is in memory (`ScheduledDelivery`).
That one is read again with more, or in the next round. One that is larger than a round waits for that much of the budget.

**Cost.** A second read when sizes jump. A round now stays under 4 MiB, where it could go one message over.

**Tests.** `BudgetStoriesTest.largeMessagesThatFallDueBehindSmallOnesAreNotAllReadAtOnce` and `aMessageThatIsLargerThanARoundIsDelivered`.
