package dev.baton.kafka.access;

import dev.baton.core.port.Scheduler;
import dev.baton.kafka.wire.ClientProfile;
import dev.baton.kafka.wire.Clients;

/**
 * Bounds how old this node's users and ACLs can be.
 *
 * <p>The lease runs from the moment at which a successful quorum read of the catalog was asked for.
 * That read has seen every change acknowledged before then. So once a change is older than the
 * lease is long, a node either has it or holds no lease. Only the node's own monotonic clock is
 * involved, and it runs on while the process is stopped.
 */
public final class Lease implements AutoCloseable {
  private static final int RENEWALS_PER_LEASE = 10;

  /** A login is worth a fresh catalog, but not a whole failover of the catalog's leader. */
  private static final long PATIENCE_MS = 250;

  private final Scheduler scheduler;
  private final Clients clients;
  private final long lengthMs;
  private volatile long endMs = ClientProfile.NEVER;
  private Scheduler.Timer renewal = () -> {};

  Lease(Scheduler scheduler, Clients clients, long lengthMs) {
    this.scheduler = scheduler;
    this.clients = clients;
    this.lengthMs = lengthMs;
  }

  /** Any thread may ask. */
  public boolean isHeld() {
    return scheduler.nowMs() < endMs;
  }

  /** Runs the action once the catalog is current, or sooner if that is slow and a lease is held. */
  public void refresh(Runnable action) {
    var once =
        new Runnable() {
          boolean done;

          @Override
          public void run() {
            if (!done) {
              done = true;
              action.run();
            }
          }
        };
    if (isHeld()) {
      scheduler.after(PATIENCE_MS, once);
    }
    renew(once);
  }

  void keepRenewing() {
    renewal = scheduler.after(lengthMs / RENEWALS_PER_LEASE, this::keepRenewing);
    renew(() -> {});
  }

  @Override
  public void close() {
    renewal.cancel();
  }

  private void renew(Runnable afterwards) {
    long askedAtMs = scheduler.nowMs();
    clients.confirmCatalog(
        confirmed -> {
          if (confirmed) {
            endMs = Math.max(endMs, askedAtMs + lengthMs);
          }
          afterwards.run();
        });
  }
}
