package dev.baton.control.controller;

import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.List;

/**
 * Gives away the seats of drained nodes that min.insync.replicas cannot spare, while the controller
 * runs another build. The released ones do not, and an upgrade from them would wait for ever. The
 * first node of this build does it, and a partition refuses the later of two plans.
 */
final class Deputy {
  private static final long INTERVAL_MS = 500;

  private final Host host;
  private final CatalogCopy catalog;
  private final PlacementClient placementClient;
  private boolean busy;

  Deputy(Host host, CatalogCopy catalog, PlacementClient placementClient) {
    this.host = host;
    this.catalog = catalog;
    this.placementClient = placementClient;
  }

  /** Call this when a duty may have changed. */
  void reconsider() {
    if (!busy
        && nodes().stream()
            .anyMatch(it -> host.directory().duties().of(it.getId()) == Duty.DRAINED)) {
      busy = true;
      host.scheduler().after(INTERVAL_MS, this::round);
    }
  }

  private void round() {
    if (isInCharge()) {
      Survey.take(host, catalog.content(), this::mayNeedStandIns, this::reseat);
    } else {
      endRound();
    }
  }

  private void reseat(List<Survey.Item> items) {
    var placer = new Placer(host.cluster(), host.directory());
    var standIns = new TemporaryMembers(host, placementClient);
    standIns.begin(INTERVAL_MS);
    items.forEach(item -> placer.count(item.route()));
    Slices.run(
        host.scheduler(),
        items.iterator(),
        item -> standIns.consider(item, placer),
        this::endRound);
  }

  private void endRound() {
    busy = false;
    reconsider();
  }

  private boolean mayNeedStandIns(Survey.Item item) {
    Route route = item.route();
    return TopicSetting.minInSyncReplicas(item.topic()) > route.getLeg().getMembersCount() / 2 + 1
        && route.getLeg().getCluster().equals(host.cluster())
        && !route.getDeleted()
        && !placementClient.awaits(item);
  }

  private boolean isInCharge() {
    Route control = host.routes().get(PartitionId.control(host.cluster()));
    List<Integer> alike =
        nodes().stream()
            .map(NodeInfo::getId)
            .filter(host.directory()::runsThisBuild)
            .filter(host.directory()::isUp)
            .toList();
    return control != null
        && !alike.contains(control.getLeader())
        && alike.getFirst() == host.node();
  }

  private List<NodeInfo> nodes() {
    return host.directory().nodesOf(host.cluster());
  }
}
