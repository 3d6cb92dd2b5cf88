# Damage to a scheduled message spread, and passed for intact

**Found by** the model tester who checked a record of requests against the promises.

**How it showed.** Scheduled messages were damaged on their way to one follower. When it came to lead, it delivered its
copies to all members, and `verify` found nothing.

**Cause.** A scheduled message had no checksum until each replica's fold took one, from whatever bytes had arrived.

**Fix.** The producer's port takes it (`Scheduled.checksum`), [each member checks it](leader-damage-spreads.md), and
the fold stores it. For intact bytes that is the value which earlier builds compute, so they fold alike. Kafka's own CRC
in the payload would have needed no new field, but the core does not look inside payloads.

**Cost.** Five bytes for each scheduled message, in the log. One that came in by a node of an earlier build is unchecked.

**Test.** `BadMemoryStoriesTest.aScheduledMessageThatKeepsReachingAFollowerDamagedDoesNotSpreadOnceItLeads`.
