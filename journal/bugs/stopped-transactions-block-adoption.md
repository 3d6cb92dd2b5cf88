# A stopped transactional application holds up an adoption for a day

**Found by** a model tester (clients and connectors).

**How it showed.** 90 s after a transactional producer had exited, `move start --from kafka` still refused, and named no remedy.

**Cause.** An id counts as in use until Kafka's partitions forget its producer, which takes 24 hours by default.

**Fix.** None yet. One was taken back: it passed ids in the state `Empty`, so that the operator could fence them. A second tester showed that every
restart gives that state too, so a running application passed, and failed after the cut. Left to try: the operator names the stopped ids.

**Test.** None.
