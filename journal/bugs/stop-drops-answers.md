# A planned stop stored plain batches twice

**Found by** the client test's `table`, where Sarama 1.45 had 4 messages stored twice in a rolling upgrade with no fault.

**How it showed.** That producer never paused, so it was still being forwarded when its drain gave up after 6 minutes. Four such producers at 500
messages a second each had 48 of 90,510 stored twice by one SIGTERM, which waits only 25 s.

**Cause.** A node that had done draining just shut its loops down. Writes that it had forwarded were stored, their answers were lost, and the
producers sent them again. A retired node dropped its clients in the same way before it became a signpost.

**Fix.** Both now close the port, start no more requests, and close each connection behind its answers (`KafkaListener.dismissClients`). They wait until
every producer has closed, or has had 250 ms to read. What is not answered has then not been stored. The same load had 0 of 88,590 stored twice. Each figure is of one run.

That wait first ended after 2 s, so a write that took longer, as at a paused leader, was still repeated. A producer that a retry harms is now awaited for 11 s, which outlasts a stall.
With the other nodes paused for 6 s as the drain ended, a raw producer had one write stored and unanswered before that, and none after.

**Cost.** A stop or a retirement takes that much longer if such a write is under way, with the port closed meanwhile. A supervisor that kills after 30 s can cut the wait short.

**What remains.** Sarama 1.45 [can still reorder](sarama-145-refusal-reorders.md) at that close, as one message did. A write that has no outcome
by then, or whose answer is not read in time, is repeated as after a crash.

**Test.** `OldSaramaTest.aNodeThatStopsAnswersWhatItHasStored`.
