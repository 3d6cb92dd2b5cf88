# The new flow control on real machines

**Question.** One machine has no network, and the model's network is a guess. With credits, spare room and one queue of handoffs,
does `tenth` keep 3 s at 150,000 a second, where 0.9.0 [waited 35 s](where-the-time-goes.md#a-tenth)? If not, which resource is short, and on which node?
Six nodes to nine is the smallest realm in which each node has Northwind's true share.
