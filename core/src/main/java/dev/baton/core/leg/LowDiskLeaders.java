package dev.baton.core.leg;

import dev.baton.core.port.Slices;

/**
 * Has this node's leaders look for a successor while its disk is low ({@link Handoff}). No event
 * tells a partition of that, or that another member has room again.
 */
public final class LowDiskLeaders {
  private static final long SWEEP_MS = 500;

  private final Host host;
  private final Replicas replicas;
  private boolean sweeping;

  public LowDiskLeaders(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** Call this when the node's state may say something new of its disk. */
  public void reconsider() {
    if (!sweeping && host.directory().nodeState().getDiskLow()) {
      sweeping = true;
      Slices.run(
          host.scheduler(),
          replicas.all().iterator(),
          replica -> {
            if (replica.leadership() != null && replica.id().isData()) {
              replica.retarget();
            }
          },
          () -> host.scheduler().after(SWEEP_MS, this::sweepAgain));
    }
  }

  private void sweepAgain() {
    sweeping = false;
    reconsider();
  }
}
