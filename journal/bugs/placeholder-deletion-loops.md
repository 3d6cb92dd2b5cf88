# A retired Kafka's clients keep recreating a topic that is too large

**Found by** a model tester of adoption.

**How it showed.** With `num.partitions=6`, and a new topic of 2 on Baton, Kafka created it 38 times in 20 s, and 421 of 517 short-lived producers
failed.

**Cause.** `TopicAnnouncer` deletes the topic, and creates the right one only 250 ms later. Any Metadata request in between wins.

**Fix.** None yet. Left to try: send the creation straight behind the deletion.

**Test.** None.
