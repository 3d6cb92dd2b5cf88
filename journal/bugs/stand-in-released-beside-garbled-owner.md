# A stand-in was released while its owner had a garbled batch

**Found by** seed 2218063 on 9eff290c, one of 28,000. `ReleasedHistoryIsRight` failed. **It is open, and has no test.**

**What the trace shows.** Node 1 lent its seat to node 4, and restarted with no state. Just after its snapshot it stored the partition's first batch, which the disk garbled. That was probably a record that it had set aside and took back.
It then got its seat again. A release reads no chunk from before the loan, since stand-ins never have those, so node 4 was let go. The other two members had good copies, and nothing was lost.

**Not traced:** whether node 4 still had that batch. The check excuses only a stand-in that never stored it. Either way, a chunk that is taken back should be read again like one that is copied. Until the scrub finds it, those records have two good copies.
