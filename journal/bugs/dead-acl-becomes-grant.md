# An ACL that Kafka never matched became a live grant

**Found by** a model tester of adoption, by reading.

**How it showed.** Only in a unit test. An ACL of Kafka 3.9 for the host `10.0.0.0/8` was copied, and so was one for `::1`.

**Cause.** Baton parses hosts. The bytecode of `StandardAuthorizerData` shows that 3.9.1 only compares them as text with the client's address, and that 4.4.0 adds ranges.

**Fix.** An ACL is copied only if Kafka can match it (`ForeignSettings.ofAcl`). While the brokers run different releases, a range denies and does not grant.

**Cost.** None.

**Test.** `CatalogDifferencesTest.anAclThatKafkaNeverMatchesGrantsNothing`.
