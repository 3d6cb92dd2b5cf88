# Where the time goes

**Question.** Flow control and the data path are about to be redesigned. Every large run so far kept only its waits, so nobody knows what the machines did meanwhile.
In a move of Northwind, how much of the time do nodes compute, send, write or wait, and for what? How long is each phase's tail, and why are its last nodes last?

One machine cannot say. It has no network, and 150 nodes do not fit in its cores. A tenth (6 nodes to 9) has a node's true load, and proves the scripts.
Only the full size has the realm's counts, and enough machines for a tail.
