# A commit that waited at a paused node's port rewound a newer one

**Found by** the model tester who checked its record of requests against the promises.

**How it showed.** A node was paused, and 3,500 connections queued at its port. Behind them, a raw client sent commit 100 as its first request, and then had 500 acknowledged by
another node. In about one pause of four, offsets fell to 100 when the node woke.

**Cause.** A connection was dated when it was accepted, and its requests counted as sent after every token that the node knew by then. The answers to the crowd had taught it the newest.
The test for admin changes that lay through a stall had the same flaw: it took the port's queue to be empty after 400 ms.

**Fix.** Both date a connection by its handshake, which the kernel knows. For commits, a wait under 50 ms counts as none.

**What was rejected.** Giving no token to a connection's first request. Sarama 1.45 begins with a commit at each new coordinator, and would be refused in every planned step.

**Cost.** A system call for each new connection. One that waited through a change can have its first commit refused once, with a retriable code.

**Test.** `CommitOrderTest.aConnectionThatWaitedToBeAcceptedIsAsOldAsItsHandshake`. The case of admin changes has none, and was not shown.
