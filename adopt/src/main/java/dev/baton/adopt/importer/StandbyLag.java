package dev.baton.adopt.importer;

import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the held partitions that could not go back now. A broker that fails to append an answer
 * stops fetching that partition, and tells nobody.
 */
final class StandbyLag {
  /** Brokers pause for a second or two after each election. */
  static final long TOLERATED_MS = 5_000;

  private final Context context;
  private Map<PartitionId, Long> laggingSinceMs = Map.of();

  StandbyLag(Context context) {
    this.context = context;
  }

  /** Names one of these partitions that has lagged at every call for some time, if any has. */
  Optional<String> review(Collection<PartitionId> led) {
    long nowMs = context.scheduler.nowMs();
    var sinceMs = new HashMap<PartitionId, Long>();
    var stalled = new ArrayList<KafkaPartition>();
    for (PartitionId id : led) {
      KafkaPartition seen = context.kafka.partition(id);
      if (seen != null && isHeld(id) && !new IsrRules(context, id).standbysAreNear(seen)) {
        long beganMs = laggingSinceMs.getOrDefault(id, nowMs);
        sinceMs.put(id, beganMs);
        if (nowMs - beganMs >= TOLERATED_MS) {
          stalled.add(seen);
        }
      }
    }
    laggingSinceMs = sinceMs;
    return stalled.stream()
        .findFirst()
        .map(
            it ->
                "Kafka's replicas do not keep up with %d held partitions, such as %s"
                    .formatted(stalled.size(), it.name()));
  }

  private boolean isHeld(PartitionId id) {
    Route route = context.logs.route(id);
    return route != null
        && Adoptions.isUnreleased(route)
        && route.getUpstream().getPhase() == Upstream.Phase.ADOPTED;
  }
}
