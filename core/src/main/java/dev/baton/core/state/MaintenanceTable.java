package dev.baton.core.state;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.MaintenanceState;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upgrade;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The catalog's record of nodes' duties, the latest upgrade and the feature level. Conflicts are
 * refused here, in the fold, where two operators' changes have an order.
 */
public final class MaintenanceTable {
  /** A driver that has been silent for this long may be replaced. The old one is then refused. */
  public static final long DRIVER_GONE_MS = 8_000;

  static final int MIN_NODES = 3;

  private final CatalogContent catalog;
  private final Map<Integer, Duty> duties;
  private int featureLevel;
  private Upgrade upgrade;

  MaintenanceTable(CatalogContent catalog, MaintenanceState state) {
    this.catalog = catalog;
    duties = new TreeMap<>(state.getDutiesMap());
    featureLevel = state.getFeatureLevel();
    upgrade = state.getUpgrade();
  }

  public int featureLevel() {
    return featureLevel;
  }

  public Duty duty(int node) {
    return duties.getOrDefault(node, Duty.IN_SERVICE);
  }

  /** Of the nodes that are not in service. */
  public Map<Integer, Duty> duties() {
    return Collections.unmodifiableMap(duties);
  }

  /** The latest one, whose state is {@code NONE} if there has been none. */
  public Upgrade upgrade() {
    return upgrade;
  }

  public boolean isUpgrading() {
    return upgrade.getState() == Upgrade.State.RUNNING
        || upgrade.getState() == Upgrade.State.HALTED;
  }

  public boolean isAboutToDrain(String cluster) {
    return upgrade.getState() == Upgrade.State.RUNNING
        && upgrade.getStep() == Upgrade.Step.CHECKING
        && upgrade.getCluster().equals(cluster);
  }

  /** The enlisted nodes that are neither removed nor retired. */
  public List<NodeInfo> activeNodes() {
    return catalog.nodes().stream().filter(node -> !hasDeparted(node)).toList();
  }

  /** The ids of the other enlisted nodes. */
  public List<Integer> departedNodes() {
    return catalog.nodes().stream().filter(this::hasDeparted).map(NodeInfo::getId).toList();
  }

  private boolean hasDeparted(NodeInfo node) {
    return duty(node.getId()) == Duty.REMOVED || catalog.isRetired(node.getCluster());
  }

  public List<NodeInfo> activeNodesOf(String cluster) {
    return activeNodes().stream().filter(node -> node.getCluster().equals(cluster)).toList();
  }

  /** Why the node may not take part in the realm, if it may not. */
  public Optional<String> objectionTo(NodeInfo node) {
    if (duty(node.getId()) == Duty.REMOVED) {
      return Optional.of("node " + node.getId() + " was decommissioned, and will not serve again");
    }
    return node.getMaxFeatureLevel() < featureLevel
        ? Optional.of(FeatureLevel.tooOld(node.getMaxFeatureLevel(), featureLevel))
        : Optional.empty();
  }

  /** The answer to work that must wait for the upgrade. */
  public Reply busyUpgrading() {
    return Replies.refused(
        "an upgrade of cluster "
            + upgrade.getCluster()
            + " is under way: finish it, or run 'baton upgrade cancel'");
  }

  Reply apply(MaintenanceChange change) {
    if (change.hasCheckedVersion() && change.getCheckedVersion() != catalog.version() - 1) {
      return Replies.of(Status.NOT_YET, "the catalog changed during the check");
    }
    return switch (change.getChangeCase()) {
      case ASSIGN -> assign(change.getAssign());
      case RAISE_LEVEL -> raiseLevel(change.getRaiseLevel());
      case SET_UPGRADE -> setUpgrade(change.getSetUpgrade());
      case CHANGE_NOT_SET ->
          throw new IllegalStateException("a maintenance change of an unknown kind");
    };
  }

  MaintenanceState state() {
    return MaintenanceState.newBuilder()
        .setFeatureLevel(featureLevel)
        .putAllDuties(duties)
        .setUpgrade(upgrade)
        .build();
  }

  private Reply assign(MaintenanceChange.Assign assign) {
    List<Integer> nodes = assign.getNodesList();
    Duty duty = assign.getDuty();
    for (int id : nodes) {
      Optional<NodeInfo> node = catalog.nodes().stream().filter(it -> it.getId() == id).findAny();
      if (node.isEmpty() || catalog.isRetired(node.get().getCluster())) {
        return Replies.refused("the realm has no node " + id);
      }
      String cluster = node.get().getCluster();
      if (upgrade.getState() == Upgrade.State.RUNNING && upgrade.getCluster().equals(cluster)) {
        return busyUpgrading();
      }
      if (duty == Duty.IN_SERVICE && duty(id) == Duty.REMOVED) {
        return Replies.refused("node " + id + " was decommissioned: add a node with a new id");
      }
      if (duty == Duty.LEAVING
          && !isLeaving(id)
          && staying(cluster, nodes) < nodesNeeded(cluster, assign)) {
        return Replies.refused(
            "cluster %s would have %d nodes left, and its partitions need %d: add a node first"
                .formatted(cluster, staying(cluster, nodes), nodesNeeded(cluster, assign)));
      }
    }
    for (int id : nodes) {
      if (duty == Duty.IN_SERVICE) {
        duties.remove(id);
      } else if (duty.getNumber() > duty(id).getNumber()) {
        // A repeated drain must not call a decommission off.
        duties.put(id, duty);
      }
    }
    return Replies.OK;
  }

  private boolean isLeaving(int node) {
    return duty(node) == Duty.LEAVING || duty(node) == Duty.REMOVED;
  }

  private long staying(String cluster, List<Integer> leaving) {
    return activeNodesOf(cluster).stream()
        .filter(node -> !isLeaving(node.getId()) && !leaving.contains(node.getId()))
        .count();
  }

  private int nodesNeeded(String cluster, MaintenanceChange.Assign assign) {
    if (assign.containsWidestTopics(cluster)) {
      return Math.max(MIN_NODES, assign.getWidestTopicsOrThrow(cluster));
    }
    return catalog.topics().all().stream().map(Topic::getReplicas).reduce(MIN_NODES, Math::max);
  }

  /** A node enlists again whenever its build changes, so no downgrade can slip past this. */
  private Reply raiseLevel(int level) {
    if (level == featureLevel) {
      return Replies.OK;
    }
    if (level < featureLevel) {
      return Replies.refused("the feature level is " + featureLevel + ", and never falls");
    }
    if (isUpgrading()) {
      return busyUpgrading();
    }
    List<Integer> behind =
        activeNodes().stream()
            .filter(node -> node.getMaxFeatureLevel() < level)
            .map(NodeInfo::getId)
            .toList();
    if (!behind.isEmpty()) {
      return Replies.refused(
          "nodes " + behind + " do not support feature level " + level + ": upgrade them first");
    }
    featureLevel = level;
    return Replies.OK;
  }

  /** A wave's duties change in the same entry as its step. A halt leaves them as they are. */
  private Reply setUpgrade(Upgrade next) {
    if (next.getRevision() != upgrade.getRevision() + 1) {
      return Replies.of(Status.NOT_YET, "the upgrade has just changed");
    }
    if (next.getState() != Upgrade.State.HALTED) {
      drainedFor(upgrade).forEach(node -> duties.remove(node, Duty.DRAINED));
      drainedFor(next).forEach(node -> duties.putIfAbsent(node, Duty.DRAINED));
    }
    upgrade = next;
    return Replies.OK;
  }

  private static List<Integer> drainedFor(Upgrade upgrade) {
    return upgrade.getStep() == Upgrade.Step.CHECKING || upgrade.getStep() == Upgrade.Step.RETURNING
        ? List.of()
        : upgrade.getWaveList();
  }
}
