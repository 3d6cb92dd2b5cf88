package dev.baton.sim;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.kafka.routing.Redundancy;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Realm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** In a healthy realm every node is ready, and knows every member to be in sync. */
final class InSyncSets {
  private InSyncSets() {}

  static @Nullable String flaw(Realm realm, List<PartitionId> partitions) {
    for (Incarnation server : realm.serving()) {
      if (server.whyNotCaughtUp().isPresent()) {
        return server + " is not ready: " + server.whyNotCaughtUp().orElseThrow();
      }
      Broker broker = server.broker();
      if (Redundancy.isAnyInternalShort(broker)) {
        return server + " takes an internal partition to be short of a copy";
      }
      for (PartitionId partition : partitions) {
        Route route = broker.route(partition);
        for (int node : route == null ? List.<Integer>of() : Routes.nodes(route.getLeg())) {
          if (route != null && !broker.holders().has(route, node)) {
            return "%s shows node %d out of sync in %s".formatted(server, node, partition);
          }
        }
      }
    }
    return null;
  }
}
