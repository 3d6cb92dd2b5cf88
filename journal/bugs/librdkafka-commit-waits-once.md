# An asynchronous commit of librdkafka failed with `_WAIT_COORD` in a move

**Found by** the client test's `table`. This is open, and the checker does not excuse it.

**How it showed.** A member of librdkafka 2.14 that commits after each message had one such failure in a planned move. Its next commits were stored.

**Cause,** by its source. When it turns to a new coordinator, it closes its connection and fails the commits in flight there. Each of those
failures marks the coordinator dead again (`rd_kafka_handle_OffsetCommit`), though it may be the new one by then. A commit waits for a
coordinator only once (`rd_kafka_cgrp_defer_offset_commit`), so one that meets a second such gap gets `_WAIT_COORD`. No broker sends that code.

**Why it stays.** The member has to be sent on, and one that never pauses has commits in flight then. Baton already waits up to 10 s for a heartbeat with
no request behind it, but cannot see a commit that is yet to arrive.

**Test.** `KnownClientFailuresTest.noCommitOfLibrdkafkaIsInFlightWhenItIsSentOn`, which is expected to fail.
