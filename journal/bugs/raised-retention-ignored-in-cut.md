# Records expired by a retention that had been raised

**Found by** the model tester of storage.

**How it showed.** With the link between one node and the catalog's leader down, `retention.ms` was raised from 20 s to
for ever, and the change was acknowledged. Of 600 records written after that, the 200 that this node led were deleted.

**Cause.** A leader trimmed by its own copy of the catalog, however old. The guard, `catalogIsCurrent`, was set once for
the life of the process.

**Fix.** `Retention` first finds what seems to have expired, then has `RetentionChecks` confirm the catalog through a
quorum, judges again, and trims the lesser. The second judgement uses the clock reading of the first. With a fresh
reading, a pause after the confirmation would let records age under a retention that was raised during the pause.
"Confirmed lately" has the same hole, so it was not built.

**Cost.** Nothing expires while the catalog is out of reach, so disks can fill; after 5 s `status` names the node. A node
asks the catalog's leader for at most four quorum reads a second, and a trim comes up to 250 ms later.

**Tests.** `RetentionStoriesTest`. `RetentionIsKept` used to allow the lowest limit that anybody had ever asked for. It
now allows only limits that were in force when the batch was old enough.
