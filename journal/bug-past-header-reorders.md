# Relaying records that were once scheduled reorders them (open)

**Found by** the model tester of clients and connectors.

**How it shows.** An idempotent producer copies 300 updates of one key with their headers. Every third still has a
`baton-deliver-at` that is past, and those 100 come after later updates.

**Cause.** The port takes every record with the header out of its batch. The plain ones get their offsets at once, and the
others at the next delivery.

**Not fixed, and not yet tried.** Leaving a past record in its batch needs the port to decide, as the core does not look
inside batches. One wrong clock there would deliver early, so the leader would have to check the decision. Such a record
would also overtake an earlier one for the same time that is still pending, and its batch would get an offset where the
manual says -1.

**Test.** `ScheduleStoriesTest.aRecordWhoseTimeIsPastKeepsItsPlaceAmongItsProducersOthers`, expected to fail.
