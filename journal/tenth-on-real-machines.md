# A tenth of Northwind on real machines

**Question.** On one machine of 32 cores, six nodes moving to nine at 150,000 messages a second wait 106 s. There the load and the fifteen nodes
together use every core, and packets cost no network. So that run cannot say whether a node with cores of its own carries its 25,000 a second
from many senders, or what gives way first: the protocol loop, the client loops, the disk or the packets. The answer orders the work on speed.

The smallest cluster that shows it has one machine for each node, as the limit in packets is a machine's: six of 5 cores, nine of 4, and 40 load hosts of 2.
