# Different names with equal hashes counted as repeats

**Found by** the tester of the limits that follow the heap. No release has it.

**How it showed.** Java's admin client could not create 1,024 topics, one for each geohash of two characters, in one
call. The node closed the connection at each try. The last release created them in about a second.

**Cause.** `RepeatedKeys` counted hash codes, and short codes of letters and digits often share one, as `0n` and `20` do.

**Fix.** Only equal keys count as repeats. Different keys with one hash also slow Kafka's tables, so an array may have
2,000 such pairs. A request with more must still be split.

**Test.** `RequestReaderTest.differentNamesMayShareTheirHashesUnlessThatMakesALongRun`.
