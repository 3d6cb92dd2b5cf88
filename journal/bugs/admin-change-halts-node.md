# An admin change could halt a healthy node

**Found by** a model tester of the changes that bind requests to their senders. No release had it.

**How it showed.** In a plain `scripts/upgrade-test` from 0.1.0, a node that had just been upgraded halted with a
`ConcurrentModificationException` in `RouteTable.offer`. Repeating `undrain` during a drain did the same within seconds.

**Cause.** The admin port [binds the operator to each change's sender](late-admin-request.md), off the protocol loop.
That built a whole new `NodeOperator`, whose `MoveWatch` added a listener to the route table while the loop might be
going through them. No such listener was ever removed, so each poll of an upgrade also leaked one, with an entry for
every partition that then changed.

**Fix.** A bound operator shares the parts that keep state, so binding touches nothing of the node. It has no cost.

**Test.** `CatalogStoriesTest.bindingChangesToASenderLeavesTheNodeUntouched`. The simulator has one thread, so it binds
from inside a listener.
