package dev.baton.core.leg;

import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.stripe.Stripe;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of one stripe share, and so may change while the loop is forked. Those in no
 * stripe share one too.
 *
 * @param outgoing every Append is put together in it, and sent before the next is begun
 * @param outgoingAck likewise for every Ack, which is then copied to wait for the journal
 */
record ReplicaStripe(
    EntryPool pool,
    AppendMessage outgoing,
    AckMessage outgoingAck,
    Flusher flusher,
    SyncWaiters syncs,
    Prefetcher prefetcher) {
  ReplicaStripe(Host host, @Nullable Stripe stripe, EntryPool pool) {
    this(
        pool,
        new AppendMessage(),
        new AckMessage(),
        new Flusher(host.scheduler(), stripe == null ? host.scheduler()::soon : stripe::soon),
        new SyncWaiters(host, stripe),
        new Prefetcher(host.scheduler()));
  }
}
