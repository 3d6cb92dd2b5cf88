package dev.baton.kafka.routing;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.kafka.mirror.Mirror;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Notices that a node has lost its partitions by falling silent, as when it is frozen or without
 * power. Its clients then hear nothing, where a crash would have reset their connections.
 */
public final class SilentNodes {
  private static final long CHECK_MS = 25;

  /** Clients should hear of all new leaders at once, but some partitions may find none. */
  private static final long ELECTIONS_MS = 700;

  /** Lets the new routes spread first, since a client may ask any node for them. */
  private static final long GRACE_MS = 100;

  /** Longer than it takes to miss a node's heartbeats. */
  private static final long SUSPICION_MS = 2_500;

  private final Mirror mirror;
  private final Leaders leaders;
  private final BiConsumer<Integer, Set<PartitionId>> listener;
  private final Map<Integer, Set<PartitionId>> lostBySuspect = new HashMap<>();

  /** The listener gets each such node, and those of its partitions that have new leaders. */
  public SilentNodes(
      Mirror mirror, Leaders leaders, BiConsumer<Integer, Set<PartitionId>> listener) {
    this.mirror = mirror;
    this.leaders = leaders;
    this.listener = listener;
  }

  public void onLeaderChange(PartitionId partition, Route before, Route now) {
    int former = before.getLeader();
    // A handoff begins a new leg. An election does not, though a handoff may follow at once.
    boolean elected = Leaders.isByElection(before, now);
    if (!elected && mirror.broker(former) != null) {
      return;
    }
    if (!lostBySuspect.containsKey(former)) {
      long sinceMs = mirror.scheduler().nowMs();
      mirror.scheduler().soon(() -> check(former, sinceMs));
    }
    lostBySuspect.computeIfAbsent(former, _ -> new HashSet<>()).add(partition);
  }

  private void check(int node, long sinceMs) {
    long waitedMs = mirror.scheduler().nowMs() - sinceMs;
    if (mirror.isSilent(node) && (leaders.countLedBy(node) == 0 || waitedMs >= ELECTIONS_MS)) {
      mirror
          .scheduler()
          .after(GRACE_MS, () -> listener.accept(node, requireNonNull(lostBySuspect.remove(node))));
    } else if (waitedMs >= SUSPICION_MS) {
      lostBySuspect.remove(node);
    } else {
      mirror.scheduler().after(CHECK_MS, () -> check(node, sinceMs));
    }
  }
}
