package dev.baton.kafka.access;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.CatalogChecks;
import dev.baton.kafka.wire.Clients;
import java.util.function.Consumer;

/**
 * Bounds how old this node's users and ACLs can be.
 *
 * <p>The lease runs from the moment at which a successful quorum read was asked for: of the
 * catalog, or failing that in the node's own cluster. Either has seen every revocation acknowledged
 * before then. So once a revocation is older than the lease is long, a node either has it or holds
 * no lease. Only the node's own monotonic clock is involved, and it runs on while the process is
 * stopped. Until an adopted Kafka is retired, revocations are acknowledged there, so the read must
 * be of its metadata too.
 */
public final class Lease implements AutoCloseable {
  private static final int RENEWALS_PER_LEASE = 10;

  /** A login is worth a fresh catalog, but not a whole failover of the catalog's leader. */
  private static final long PATIENCE_MS = 250;

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final Clients clients;
  private final CatalogChecks revocations;
  private final long lengthMs;
  private volatile long endMs = ClientProfile.NEVER;
  private Scheduler.Timer renewal = () -> {};

  Lease(Mirror mirror, Clients clients, long lengthMs) {
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.clients = clients;
    this.revocations = new CatalogChecks(mirror, (core, answer) -> core.confirmRevocations(answer));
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
    long nowMs = scheduler.nowMs();
    boolean missedRenewal = endMs < nowMs + lengthMs - 2 * lengthMs / RENEWALS_PER_LEASE;
    if (missedRenewal) {
      mirror.<Reply>ask(
          (core, answer) -> core.confirmRevocations(answer),
          Replies.then(_ -> extendFrom(nowMs), _ -> {}));
    }
    renew(() -> {});
  }

  @Override
  public void close() {
    renewal.cancel();
  }

  private void extendFrom(long askedAtMs) {
    endMs = Math.max(endMs, askedAtMs + lengthMs);
  }

  private void renew(Runnable afterwards) {
    long askedAtMs = scheduler.nowMs();
    Consumer<Boolean> finish =
        confirmed -> {
          if (confirmed) {
            extendFrom(askedAtMs);
          }
          afterwards.run();
        };
    clients.confirmCatalog(
        confirmed -> {
          if (confirmed && Adoptions.isUnderWay(mirror.catalog().adoptedKafka())) {
            revocations.confirm(finish);
          } else {
            finish.accept(confirmed);
          }
        });
  }
}
