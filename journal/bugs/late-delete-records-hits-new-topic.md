# An abandoned DeleteRecords trimmed a topic that was created since

**Found by** a model tester that followed the leads of a model's review.

**How it showed.** DeleteRecords lay at a paused node while the topic was deleted and recreated. The node woke, and 60 of
the new topic's 100 records were gone.

**Cause, fix and cost** are those of [the late deletion](late-topic-deletion.md). The topic's number, which is never
used again, is looked up before the client is found waiting. A deletion up to the end asks again after it has read the
end. That replaces the rule that only the leader may take one, which passed whenever the woken node still led.

**Test.** `LateChangesTest.recordsAreNotDeletedUpToAnEndThatWasReadAfterTheClientHungUp`, and its neighbours.
