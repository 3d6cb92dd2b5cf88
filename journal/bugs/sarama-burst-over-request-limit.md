# A backlog made Sarama exceed the size of a request

**Found by** the model tester of clients and connectors.

**How it showed.** With no fault, 12,143 of 20,000 sends failed and 41 were stored twice.

**Cause.** Sarama fills a request up to 100 MiB, as Kafka allows, and the limit was 32. The close also dropped the
answers to earlier requests, which had been stored.

**Fix.** A Produce request may have 100 MiB, or [a part of the heap](large-produce-fills-heap.md) if that is less. It waits for the node's room like
any other, and its buffer doubles as it arrives. A request that is too large closes the connection only after the
earlier ones are answered, and without a reset.

**Cost.** The node's room for requests can be overdrawn by one such request.

**Test.** `LibrariesTest.takesAProduceRequestOfOver32MiBAsSaramaSendsIt` and
`answersWhatItHasStoredBeforeItClosesForARequestThatIsTooLarge`.
