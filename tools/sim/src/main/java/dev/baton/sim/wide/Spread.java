package dev.baton.sim.wide;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Realm;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Times how long it takes, from now, until every serving node has a certain kind of route. */
final class Spread {
  private final Realm realm;
  private final List<Incarnation> nodes;
  private final PartitionId partition;
  private final Predicate<Route> wanted;
  private final LongConsumer tookMs;
  private final long startMs;
  private int informed;

  private Spread(Realm realm, PartitionId partition, Predicate<Route> wanted, LongConsumer tookMs) {
    this.realm = realm;
    this.nodes = realm.serving();
    this.partition = partition;
    this.wanted = wanted;
    this.tookMs = tookMs;
    this.startMs = realm.timeline().nowMs();
  }

  static void time(
      Realm realm, PartitionId partition, Predicate<Route> wanted, LongConsumer tookMs) {
    new Spread(realm, partition, wanted, tookMs).look();
  }

  private void look() {
    for (; informed < nodes.size(); informed++) {
      Route route = nodes.get(informed).broker().route(partition);
      if (route == null || !wanted.test(route)) {
        realm.timeline().afterMs(1, this::look);
        return;
      }
    }
    tookMs.accept(realm.timeline().nowMs() - startMs);
  }
}
