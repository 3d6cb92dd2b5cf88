# An adopted group of over 4 MiB lost its members

**Found by** a model's reading of the design.

**How it showed.** In a unit test, only its offsets were sent. Its members would rejoin, and repeat what they had not committed.

**Cause.** A group's records had to be one call and one entry.

**Fix.** A KIP-848 group comes in parts, which may be repeated. A classic group is one record, so one of that size stays on Kafka, and `move status`
names it.

**Cost.** Such a classic group must shrink for the release. A coordinator of an earlier release takes only the first part.

**Test.** `ImportPagesTest.aGroupThatIsTooLargeForACallComesInParts`, and `ImportTest.aGroupComesInPartsThatMayBeRepeatedAfterAFailover`. From Kafka
4.4, all 150 members of a group of 4.5 MB went on in their epochs.
