# Confluent's builds of the Java client were taken for other versions

**Found by** a model reviewer. Java 4.0.0 that called itself `8.0.0-ccs` timed out in `listOffsets` after `retire`.

**Cause.** The version in ApiVersions was read as Apache's.

**Fix.** `JavaRelease` takes the higher of what the requests prove and what the version claims, with Confluent's numbers mapped to Apache's.
By the clients' own schemas, Metadata v13, Produce v12 and ListOffsets v10 begin at 4.0, and ApiVersions v5 at 4.4.
Requests alone would not do: 3.9 and 4.0 send the same ApiVersions, and a spare connection sends nothing else.

**Test.** `ClientProfileTest`. Confluent's own jars were not run.
