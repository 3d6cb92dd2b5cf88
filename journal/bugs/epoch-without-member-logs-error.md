# An OffsetFetch with an epoch but no member logged an error

**Found by** `ExtremeRequestsIT`, with `-Dseed=2 -Drounds=100`.

**How it showed.** The answer was `UNKNOWN_SERVER_ERROR`, and the coordinator logged a `NullPointerException`.

**Cause.** Kafka's KIP-848 group looks the member up unless both its id and its epoch are absent.

**Fix.** A missing id counts as an empty one there, so the answer is `UNKNOWN_MEMBER_ID`.

**Test.** `MemberEpochTest.aFetchOfOffsetsWithAnEpochButNoMemberIsFromAnUnknownMember`.
