package dev.baton.control.placement;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives away the seats of drained nodes that min.insync.replicas cannot spare, while the controller
 * runs another build. The released ones do not, and an upgrade from them would wait for ever. The
 * first node of this build does it, and a partition refuses the later of two plans.
 *
 * <p>Nor do they withdraw a plan that would seat a leaving node. A leader of this build never seals
 * such a plan, so it withdraws it itself.
 */
public final class Deputy {
  private static final long INTERVAL_MS = 500;

  private final Host host;
  private final CatalogCopy catalog;
  private final PlacementClient placementClient;
  private boolean busy;

  public Deputy(Host host, CatalogCopy catalog, PlacementClient placementClient) {
    this.host = host;
    this.catalog = catalog;
    this.placementClient = placementClient;
  }

  /** Call this when a duty may have changed. */
  public void reconsider() {
    if (!busy && (isAnyDrained() || leaving().findAny().isPresent())) {
      busy = true;
      host.scheduler().after(INTERVAL_MS, this::round);
    }
  }

  private boolean isAnyDrained() {
    return nodes().stream()
        .anyMatch(it -> host.directory().duties().of(it.getId()) == Duty.DRAINED);
  }

  private Stream<NodeInfo> leaving() {
    return host.directory().nodes().stream()
        .filter(it -> host.directory().duties().of(it.getId()) == Duty.LEAVING);
  }

  private void round() {
    List<Integer> unattended =
        leaving().filter(this::hasControllerOfAnotherBuild).map(NodeInfo::getId).toList();
    if (unattended.isEmpty()) {
      findStandIns();
      return;
    }
    Slices.run(
        host.scheduler(),
        Survey.lazily(catalog.content(), host.routes()),
        item -> withdrawPlan(item, unattended),
        () -> {
          Survey.control(host.cluster(), host.routes()).forEach(it -> withdrawPlan(it, unattended));
          findStandIns();
        });
  }

  private boolean hasControllerOfAnotherBuild(NodeInfo node) {
    Route control = host.routes().get(PartitionId.control(node.getCluster()));
    return control != null && !host.directory().runsThisBuild(control.getLeader());
  }

  private void withdrawPlan(Survey.Item item, List<Integer> leaving) {
    Route route = item.route();
    if (route.getLeader() == host.node()
        && Routes.wouldSeat(route, leaving::contains)
        && !placementClient.awaits(item)) {
      placementClient.plan(item, route.getMoveId(), null);
    }
  }

  private void findStandIns() {
    if (isAnyDrained() && isInCharge()) {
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
