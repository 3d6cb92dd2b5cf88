# A batch that went wrong in one node was stored by all

**Found by** the model tester who checked a record of requests against the promises.

**How it showed.** A proxy flipped one bit of a batch that was forwarded to its leader, and mended the frame's CRC, which
stands for bad memory. All three members stored it, and it was acknowledged. A move then never ended, as no node would
pass the batch on.

**Cause.** A batch carries a checksum from the producer's port, and nobody compared it before the commit.

**Fix.** `Payloads` is asked wherever a payload enters a log. The leader refuses a damaged batch as not stored. A follower
refuses a damaged entry and names it, and the sender then does one of three things:

- The entry has committed: it sends a snapshot, and the follower copies the records from whoever has them intact.
- It has not, and the sender's copy is right: it sends it again, 100 ms later.
- The sender's own copy is wrong: it steps down and abstains for 2 s, so that another leader replaces the entry. It cannot
  just drop it, since a follower may have a right copy that an earlier leader counted.

**Cost.** One CRC-32C of each payload on each member. A batch that earlier builds have stored damaged on every member is
not cured by this. Fields outside the payload, such as a committed offset, still have only the links' and the disks'
checksums.

**Tests.** `BadMemoryStoriesTest`. No test reaches the third case, as the simulator cannot damage a leader's log in place.
