package dev.baton.core.leg;

import dev.baton.core.peer.SlowNodes;
import dev.baton.core.port.Slices;
import java.util.HashSet;
import java.util.Set;

/**
 * Has this node's replicas work round slow nodes. A slow leader hands over ({@link Handoff}), and
 * is deposed if it cannot do so in time ({@link Election}). Others relay in its place ({@link
 * ReplicationTargets}), and it is fed only as fast as it reads ({@link FeedCredit}).
 */
public final class SlowPeers {
  private static final long SWEEP_MS = 100;

  private final Host host;
  private final Replicas replicas;
  private final SlowNodes slow;
  private Set<Integer> known = Set.of();
  private boolean sweeping;

  public SlowPeers(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
    this.slow = host.directory().slowNodes();
  }

  /** Call this when a node may have become slow, or well. */
  public void reconsider() {
    var changed = new HashSet<>(known);
    changed.addAll(slow.all());
    changed.removeIf(node -> known.contains(node) && slow.contains(node));
    known = Set.copyOf(slow.all());
    if (changed.isEmpty()) {
      return;
    }
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> {
          if (!replica.isDropped() && changed.stream().anyMatch(replica::concerns)) {
            replica.retarget();
            replica.election().deposeIfSlow();
          }
        },
        this::sweepLater);
  }

  /** A slow node may come to lead at any time, as when a seal that names it was on its way. */
  private void sweepLater() {
    if (!sweeping && !known.isEmpty()) {
      sweeping = true;
      host.scheduler().after(SWEEP_MS, this::sweep);
    }
  }

  private void sweep() {
    if (known.stream().noneMatch(host.directory().neighbours()::contains)) {
      endSweep();
      return;
    }
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> replica.election().deposeIfSlow(),
        this::endSweep);
  }

  private void endSweep() {
    sweeping = false;
    sweepLater();
  }
}
