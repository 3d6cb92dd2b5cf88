# With one link down, a listing of groups was silently short

**Found by** a model tester (groups).

**How it showed.** With the link between two of three nodes cut, Java's admin client listed about 65 of 96 groups, with
no error.

**Cause.** A client asks the brokers that one node named. The first broker stood in for leaders that *it* could not
reach, which says nothing of those that the naming node had left out.

**Fix.** Each node answers for the shards whose leader it does not name, by forwarding or with an error. It also asks
the shards of which it leaves out another member, and lists them if the answer comes from a later term than its route
knows.

At first every listing then failed for as long as the link was down. So group requests now go round a broken link.

**Cost.** A listing can fail, retriably, just after a link breaks. While a coordinator is out of a node's reach, drained
or just dead, that node lists its groups too, so they repeat.

**Test.** `ListingTest.aNodeThatLeavesACoordinatorOutOfItsBrokersDoesNotLeaveItsGroupsOutSilently`. An older test
demanded that exactly one broker list such a group, which was the bug.
