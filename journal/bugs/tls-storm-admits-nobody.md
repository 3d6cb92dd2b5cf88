# A storm of TLS logins admitted nobody

**Found by** a model tester (large counts).

**How it showed.** 8,000 clients dialled a node with an RSA-4096 key at once. None logged in within 50 s, while the node burned 133 CPU seconds. A node without client threads also lost its leads.

**Cause.** A loop signed for every hello as it came, so each client's second message waited behind everybody's first. The limit of 10 s counted that wait, so all were closed and began again.

**Fix.** A thread beside each client loop runs the handshakes, the oldest first (`HandshakeQueue`). A connection is in that queue only while its bytes wait, so silent ones hold no place, and one that has hung up costs no signature.
Neither the handshake's limit nor the login's counts a wait for the node.

**Afterwards.** Three nodes and the clients shared four cores. With two client threads all 8,000 were in after 27 s, for 63 CPU seconds, and none was closed.
With none, and beside 1,000 silent and 200 trickling connections, it took 51 s for 75 CPU seconds. Some 3,300 clients gave up after their 30 s and came again. The node kept its leads, and connected clients waited 0.26 s at most.
A client that dials during a storm waits its turn like the others: in an earlier run some writes waited 28 s, which ended once the load made its connections beforehand.

With an EC key, no client threads and 13,000 clients, it took 9 s, and the connected waited 0.28 s. Two runs on cores crowded further took 15 and 17 s, with waits of 0.56 s, and closed 158 and 4,462 attempts.
In the first of those it was for the 10 s limit, and the clients were short of CPU too. With clients on cores of their own, and the node on two beside two other nodes and two busy processes, none was closed, but the connected waited 3.4 s.
There the loop was slower than the handshakes, so the SASL requests of all clients took turns, and most logins ended late: a tenth after 9 s, half after 16 and all after 18.

**A second reading**, by another model, found four things:

- A login lost its place in `Admission` if its client took a second to answer, or if its first request had not queued. Connected clients' heartbeats and Metadata also queued among all logins. Logins now have a queue of their own, and keep their first place in it.
- The handshakes' thread could hand its loop any number of outcomes for one turn. It now stays within 32.
- Without client threads it had the protocol loop's priority. It now has that of client loops.
- A client that spoke in the last millisecond of its 10 s made its timer fire every millisecond for as long as it queued.

The last run above was repeated once before these changes and once after, now with the connected clients on the storm's cores. They waited 1.29 s and then 1.17 s, so **1 s is still missed** on such a node, whose loop had single turns of 0.5 s.
Before, the node gave up all its 16 leads, and afterwards 3. Logins took longer, 28 s for 18, as the handshakes now yield to the other processes too. The gain of each change was not measured.

**Not chosen.** A limit on the logins under way, as slow clients would fill it. Slices of time on the loop, as one signature takes 6 ms, and on a small node that loop also replicates.

**Tests.** `ClientSocketTest.handshakesTakeTurnsBesideTheLoopAndThoseThatLeftCostNothing` and `LoginTest.aWaitForTheNodeDoesNotCountAgainstALogin`. `HandshakeQueueTest`, and the two tests of logins in `AdmissionTest`.
