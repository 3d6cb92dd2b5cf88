# Look-ups of offsets failed after a planned move

**Found by** the model tester of public reports.

**How it showed.** After a move, every `get_watermark_offsets` of librdkafka 1.9 and every `end_offsets` of
kafka-python failed.

**Cause.** The old leader refused ListOffsets to send clients on. Only some libraries follow that: the others gave the
error to the application and kept their old leader.

**Fix.** Only Java, franz-go and Sarama are refused. The others are served, and count as at work on the node until a
close sends them on. A look-up by time needed a local replica, which the old leader soon lacks, so it now has the
leader search, by a new optional field.

**Cost.** One more hop for those look-ups. A leader of an earlier build cannot search for another node, and the look-up
is then refused as before.

**Test.** `SheddingTest.answersOffsetLookupsItselfIfARefusalWouldFailTheCall`, and
`RouteStoriesTest.aNodeWithNoReplicaLooksUpByTimeThroughTheLeader`.
