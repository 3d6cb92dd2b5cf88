# A Java producer whose only leader fell silent just after its start never found the next

**Open.** **Found by** a model tester, on real processes.

**How it showed.** The leader of a topic's only partition was paused just after 12 Java 4.4 producers had started. Three of them failed their sends after 120 s.
If they had run for 12 s, all went on after 31 s.

**Cause.** A node closes a young producer's bootstrap connections. That makes it refresh, by the one connection that it has left, which is to the silent node.
After each timeout it dials that node again before its refresh is due, and the refresh waits for that connection. By Java's source, any refresh in those 30 s can start the loop.

**Why it is open.** No live node hears from such a producer. And [the steps that free producers](../silent-nodes.md) with several leaders need those connections closed.
Sparing them once a node is missed would mostly come too late. Nothing that was acknowledged is lost.

**Test.** `SilentNodeTest.itKeepsThatConnectionIfItsOnlyOtherIsToASilentNode` is expected to fail.
