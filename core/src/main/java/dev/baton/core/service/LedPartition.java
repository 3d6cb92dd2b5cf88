package dev.baton.core.service;

import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;

/** What runs in the background for a user's partition during one term, and that term. */
record LedPartition(
    Replica replica,
    Leadership term,
    MemberClocks clocks,
    OpenTransactions openTransactions,
    Retention retention,
    ScheduledDelivery scheduledDelivery) {}
