# Creating a topic anew under a running Java group stopped the group for good

**Found by** a model tester (public reports).

**How it showed.** The consumer committed its position in the old topic to the new one. From then on every member
dropped all Metadata as older than that commit's leader epoch.

**Cause.** A commit's leader epoch was stored unchecked, and each move raises epochs.

**Fix.** The partition's leader refuses a commit with an epoch that it has not reached, once a quorum has confirmed that
it still leads. It does so only if some earlier topic has been deleted, as the catalog keeps no deleted names; otherwise
any epoch is stored, as in Kafka. One that is stored already is read without its epoch.

**Cost.** Such a commit gets `INVALID_COMMIT_OFFSET_SIZE`. So did offsets that were copied from another cluster with
their epochs, until [the rule was narrowed](copied-offsets-refused.md).

The comparison with Kafka committed epoch 1 to partitions at epoch 0, and now commits only -1 and 0.

**Test.** `RecreatedTopicStoriesTest`.
