package dev.baton.control.operator;

import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Every partition that is not deleted, those of control included, as one node knows them. */
record PartitionList(Host host, CatalogCopy catalog) {
  void describe(Consumer<PartitionStatus.All> done) {
    var scope = new MoveScope(catalog.content().move());
    var all = new ArrayList<PartitionStatus>();
    forEach(
        item -> all.add(describe(item, scope)), () -> done.accept(new PartitionStatus.All(all)));
  }

  /** Takes many turns of the loop, so that traffic passes it. */
  void forEach(Consumer<Survey.Item> work, Runnable done) {
    Slices.run(
        host.scheduler(),
        Survey.lazily(catalog.content(), host.routes()),
        item -> {
          if (!item.route().getDeleted()) {
            work.accept(item);
          }
        },
        () -> {
          controls().forEach(work);
          done.run();
        });
  }

  private Stream<Survey.Item> controls() {
    return host.directory().nodes().stream()
        .map(NodeInfo::getCluster)
        .distinct()
        .filter(cluster -> !catalog.content().isRetired(cluster))
        .flatMap(cluster -> Survey.control(cluster, host.routes()).stream());
  }

  private static PartitionStatus describe(Survey.Item item, MoveScope scope) {
    Route route = item.route();
    return new PartitionStatus(
        item.name(),
        route.getLeg().getCluster(),
        route.getLeg().getNumber(),
        route.getLeader(),
        route.getLeaderEpoch(),
        Routes.nodes(route.getLeg()),
        scope.selects(item) ? scope.phase(route).name().toLowerCase(Locale.ROOT) : "",
        route.getPlanned().getNodesList(),
        Routes.otherHolders(route),
        Routes.weight(route));
  }
}
