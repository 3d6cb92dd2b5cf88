package dev.baton.core.leg;

import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.stripe.Stripe;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of one stripe share, and so may change while the loop is forked. Those in no
 * stripe share one too.
 *
 * @param outgoing every Append is put together in it, and sent before the next is begun
 */
record ReplicaStripe(
    EntryPool pool,
    AppendMessage outgoing,
    Flusher flusher,
    SyncWaiters syncs,
    Prefetcher prefetcher) {
  ReplicaStripe(Host host, @Nullable Stripe stripe, EntryPool pool) {
    this(
        pool,
        new AppendMessage(),
        new Flusher(host.scheduler(), stripe == null ? host.scheduler()::soon : stripe::soon),
        new SyncWaiters(host, stripe),
        new Prefetcher(host.scheduler()));
  }
}
