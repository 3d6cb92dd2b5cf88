# One Heartbeat halted its coordinator

**Found by** a model tester (the review's leads).

**How it showed.** A Heartbeat whose group id was 11,000 bytes of `0xE9` halted one coordinator after another.

**Cause.** Each byte that is not UTF-8 is read as a character of three bytes, so the id no longer fitted the wire.
Building the refusal encodes the request, which threw where every failure is fatal.

**Fix.** `RequestReader` refuses any string that could not be written again, for all APIs. Shorter strings that are not
UTF-8 work as before. A join is refused if its member id would be too long, and error messages that quote ids are cut.
Broken invariants have their own type, `BrokenInvariant`, so that a library's `IllegalStateException` costs only the
connection. Failures inside Kafka's classes are logged at most every 10 s for a shard.

**Cost.** None.

**Test.** `RequestReaderTest`. `ExtremeRequestTest` sends every group request with seeded extreme values, local,
forwarded and pipelined, across changes of coordinator and sweeps.
