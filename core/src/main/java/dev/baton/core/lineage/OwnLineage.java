package dev.baton.core.lineage;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Timelines;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Lineage;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.state.CatalogContent;
import dev.baton.core.state.PartitionState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What this node knows of its realm's past: from its own copies, and from the peers that it trusts.
 *
 * <p>It takes on a peer's timelines before any of that peer's messages. So whoever may have a fact
 * of some branch also shows that branch, and cannot carry the fact to another one unnoticed. It is
 * journaled, as a node must recognize a restored cluster even if both have restarted.
 */
public final class OwnLineage {
  private final Host host;
  private final Replicas replicas;
  private final PartitionId control;
  private final Map<Long, Lineage.Log> logs = new TreeMap<>();
  private long savedCatalogVersion;

  public OwnLineage(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
    this.control = PartitionId.control(host.cluster());
  }

  public void replay(JournalRecord record) {
    if (record.hasLineage()) {
      logs.clear();
      record.getLineage().getLogsList().forEach(log -> logs.put(log.getPartition(), log));
    }
  }

  /** To a build that does not know the field, the record is one that adds no entries. */
  public void save() {
    saveCatalog();
    if (!logs.isEmpty()) {
      host.journal()
          .append(
              JournalRecord.newBuilder()
                  .setPartition(control.packed())
                  .setEntries(JournalRecord.Entries.getDefaultInstance())
                  .setLineage(Lineage.newBuilder().addAllLogs(logs.values()))
                  .build());
    }
  }

  /**
   * A saved lineage lacks the timelines of retired clusters, so the retirement must be in the
   * journal before it. A replay would otherwise have neither, and trust such a cluster's snapshots.
   */
  private void saveCatalog() {
    Replica copy = replicas.get(PartitionId.CATALOG);
    if (copy != null && catalog().version() != savedCatalogVersion) {
      savedCatalogVersion = catalog().version();
      copy.whenStateIsDurable(() -> {});
    }
  }

  /** Brought up to date with this node's own copies, which overrule what it has been told. */
  Lineage read() {
    for (PartitionId partition : List.of(control, PartitionId.CATALOG)) {
      PartitionState copy = replicas.state(partition);
      if (copy != null) {
        note(
            Lineage.Log.newBuilder()
                .setPartition(partition.packed())
                .setTimeline(copy.route().getTimeline())
                .setReached(copy.index())
                .build(),
            /* overrules= */ true);
      }
    }
    Lineage.Roster roster = roster();
    roster.getRetiredClustersList().forEach(it -> logs.remove(PartitionId.control(it).packed()));
    return Lineage.newBuilder().addAllLogs(logs.values()).setRoster(roster).build();
  }

  /**
   * Returns whether that was news. Only its own cluster's running nodes can say that a control
   * partition is in another era.
   */
  boolean learn(NodeInfo peer, boolean runs, Lineage its) {
    long itsControl = PartitionId.control(peer.getCluster()).packed();
    boolean isNews = false;
    for (Lineage.Log log : its.getLogsList()) {
      isNews |= note(log, runs && log.getPartition() == itsControl);
    }
    return isNews;
  }

  /** The routes that this node has on its own disk. */
  List<Route> routes() {
    return Stream.concat(replicas.all().stream().map(Replica::route), replicas.departed().stream())
        .toList();
  }

  CatalogContent catalog() {
    PartitionState copy = replicas.state(PartitionId.CATALOG);
    return copy == null ? CatalogContent.empty() : (CatalogContent) copy.content();
  }

  private boolean note(Lineage.Log log, boolean overrules) {
    Lineage.Log known = logs.get(log.getPartition());
    if (known != null && Timelines.agree(known, log)) {
      logs.put(log.getPartition(), Timelines.merged(known, log));
    } else if (known == null || overrules) {
      logs.put(log.getPartition(), log);
    }
    return !Objects.equals(known, logs.get(log.getPartition()));
  }

  private Lineage.Roster roster() {
    CatalogContent catalog = catalog();
    var roster =
        Lineage.Roster.newBuilder()
            .setVersion(catalog.version())
            .setEnlistedNodes(catalog.nodes().size());
    catalog
        .maintenance()
        .duties()
        .forEach(
            (node, duty) -> {
              if (duty == Duty.REMOVED) {
                roster.addRemovedNodes(node);
              }
            });
    catalog.clusters().stream()
        .filter(Cluster::getRetired)
        .forEach(cluster -> roster.addRetiredClusters(cluster.getName()));
    return roster.build();
  }
}
