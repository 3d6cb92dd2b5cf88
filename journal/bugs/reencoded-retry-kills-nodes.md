# An old retry of a well-compressed batch killed each node that got it

**Found by** a model tester, who had the fixes for producers to break, from a lead of the one who had the core.

**How it showed.** A gzip batch of 123 kB held 120 MiB. Six batches later it was sent again with a new timestamp, as kafkajs and Sarama can.
Each 256 MiB node that got the retry ran out of memory.

**Cause.** To compare the two, the node took the stored batch's plain iterator, which expands all its records into a list.

**Fix.** `Fingerprint` streams them. No other code of the nodes takes that iterator.

**Test.** `BatchCheckerTest` fails if the comparison allocates a quarter of what the batch expands to.
