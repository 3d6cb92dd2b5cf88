package dev.baton.core.service;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.NodeState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Confirms the catalog for the leaders that are about to expire records, as an old copy may have a
 * retention that was raised since. They share quorum reads, but none that began before they asked.
 */
final class RetentionChecks {
  /** Bounds the reads that each node asks of the catalog's leader. */
  private static final long REST_MS = 250;

  /** A failover of the catalog is no news. */
  private static final long REPORTED_AFTER_MS = 5_000;

  private final Host host;
  private final CatalogCopy catalog;
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private boolean running;

  RetentionChecks(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  /** Runs the action once this node's copy has all that has committed by now, however late. */
  void whenConfirmed(Runnable action) {
    waiting.add(action);
    if (!running) {
      running = true;
      host.scheduler().soon(() -> confirm(host.scheduler().nowMs()));
    }
  }

  /** The action will not be run. */
  void cancel(Runnable action) {
    waiting.remove(action);
  }

  private void confirm(long waitingSinceMs) {
    running = !waiting.isEmpty();
    report(running && host.scheduler().nowMs() - waitingSinceMs > REPORTED_AFTER_MS);
    if (!running) {
      return;
    }
    List<Runnable> served = List.copyOf(waiting);
    catalog.confirmWithKafka(
        KafkaQuestion.Kind.CONFIGS_COPIED,
        reply -> {
          boolean confirmed = Replies.isOk(reply);
          if (confirmed) {
            served.stream().filter(waiting::remove).toList().forEach(Runnable::run);
          }
          host.scheduler()
              .after(REST_MS, () -> confirm(confirmed ? host.scheduler().nowMs() : waitingSinceMs));
        });
  }

  private void report(boolean waits) {
    NodeState own = host.directory().nodeState();
    if (waits != own.getRetentionWaits()) {
      host.directory().setNodeState(own.toBuilder().setRetentionWaits(waits));
      if (waits) {
        host.observer().warn("expired records are kept until this node can confirm the catalog");
      }
    }
  }
}
