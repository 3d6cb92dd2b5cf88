# Other records under a used sequence were acknowledged and dropped

**Found by** the project's own list of limits, and shown by the model tester who checked a record against the promises.

**How it showed.** A raw client sent new records under a sequence of twelve batches ago, through a node with no replica, or
as a scheduled message. It got success with offset -1, and the records were not in the log.

**Cause.** The producer table presumes a retry of anything older than its row. Where the log's search could not confirm
that, the port believed every client but the libraries that it knew to reuse sequences.

**Fix.** The default is turned round (`OldRetries`). Without the search's proof a client gets error 7 if another node or a
later try can look, and -1, "perhaps stored", if nobody can. Codes 6 and 19 would say "not stored".

Java and librdkafka are still believed, as they never give a stored batch's sequences to other records. Refusing them too
was considered, and would do harm: their retries are always true, and a failed batch makes them start a new epoch, in
which they send their other unanswered batches again. So a client that calls itself one of those, and reuses sequences,
is still misled.

**Cost.** A true retry by another library fails if it is that old and scheduled, or lies behind 32 MiB of search.

**Test.** `ProduceTest.believesARetryThatItCannotFindOnlyOfALibraryThatNeverReusesASequence`. What is left has
`dropsNoRecordsOfAClientThatOnlyCallsItselfJava`, expected to fail.
