# A listing was short at a drained node, and as a link returned

**Found by** a model tester that checked a record of clients' requests against the promises.

**How it showed.** With a drained node cut from one other, stock admin clients listed 57 of 96 groups, with no error. Just as a link came back, 61 of 31,443 listings had 64 of 96 transactional ids.

**Cause.** A node [answers for the coordinators that it leaves out of Metadata](listing-silently-short.md). But a drained node left itself out too, so nobody asked it.
And Metadata went by a client loop's copy of the nodes, while the listing went by the protocol loop's, which is up to 25 ms newer.

**Fix.** A node names itself while it leaves out a shard's leader, or a member that it does not hear. A listing takes every node that the copy lacks as left out.

**Cost.** Clients may connect to a drained node while such a member is down.

**Test.** `WholeListingTest`.
