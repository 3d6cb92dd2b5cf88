package dev.baton.control.metrics;

import dev.baton.control.move.MoveScope;
import dev.baton.control.operator.StatusReport;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.PartitionSummary;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Makes one {@link PartitionSummary}. Routes may change between its slices, so it is of no one
 * instant.
 */
final class PartitionSummarizer {
  /** Partitions with consecutive indexes. */
  private record Section(PartitionSummary.Run run, Topic topic, PartitionId first) {}

  private static final MoveScope.Phase[] PHASES = MoveScope.Phase.values();

  private final Host host;
  private final MoveScope scope;
  private final boolean upgrading;
  private final StatusReport report;
  private final List<Section> sections = new ArrayList<>();
  private final Map<Integer, Integer> placeOfNode = new HashMap<>();
  private final int[] phaseCounts = new int[PHASES.length];
  private final List<RealmStatus.ClusterStatus> clusters;
  private final ByteBuffer cells;
  private int sectionsDone;
  private int nextIndex;

  PartitionSummarizer(Host host, CatalogCopy catalog) {
    this.host = host;
    this.scope = new MoveScope(catalog.content().move());
    this.upgrading = catalog.content().maintenance().isUpgrading();
    this.report = new StatusReport(host, catalog);
    for (Topic topic : catalog.topics()) {
      add(topic.getName(), topic, new PartitionId(topic.getNumber(), 0), topic.getFirstLegsCount());
    }
    Topic none = Topic.getDefaultInstance();
    if (catalog.realmId() != 0) {
      add("groups", none, new PartitionId(PartitionId.GROUPS_TOPIC, 0), PartitionId.GROUP_SHARDS);
      add("catalog", none, PartitionId.CATALOG, 1);
    }
    for (Cluster cluster : catalog.content().clusters()) {
      if (!cluster.getRetired()) {
        add("control of " + cluster.getName(), none, PartitionId.control(cluster.getName()), 1);
      }
    }
    this.clusters = report.summary().clusters();
    nodeIds(clusters).forEach(node -> placeOfNode.put(node, placeOfNode.size()));
    this.cells =
        ByteBuffer.allocate(
            Short.BYTES * sections.stream().mapToInt(each -> each.run().partitions()).sum());
  }

  /** Gives up, and runs {@code again}, if the list of nodes changes meanwhile. */
  void summarize(Consumer<PartitionSummary> done, Runnable again) {
    Slices.run(
        host.scheduler(),
        IntStream.range(0, cells.capacity() / Short.BYTES).iterator(),
        _ -> countNext(),
        () -> {
          RealmStatus status = report.summary();
          if (nodeIds(status.clusters()).equals(nodeIds(clusters))) {
            done.accept(summary(status));
          } else {
            again.run();
          }
        });
  }

  private void add(String name, Topic topic, PartitionId first, int partitions) {
    if (!topic.getDeleting()) {
      sections.add(
          new Section(new PartitionSummary.Run(name, partitions, !first.isData()), topic, first));
    }
  }

  private void countNext() {
    Section section = sections.get(sectionsDone);
    cells.putShort(cell(section, nextIndex++));
    if (nextIndex == section.run().partitions()) {
      sectionsDone++;
      nextIndex = 0;
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private short cell(Section section, int index) {
    var id = new PartitionId(section.first().topic(), section.first().index() + index);
    Route route = host.routes().get(id);
    if (route == null || route.getDeleted()) {
      return PartitionSummary.cell(0, PartitionSummary.Health.WELL, PartitionSummary.NO_LEADER);
    }
    var item = new Survey.Item(id, section.topic(), route);
    int phase = 0;
    if (scope.selects(item)) {
      phase = scope.phase(route).ordinal() + 1;
      phaseCounts[phase - 1]++;
    }
    int leader = placeOfNode.getOrDefault(route.getLeader(), PartitionSummary.NO_LEADER);
    return PartitionSummary.cell(phase, report.examine(item), leader);
  }

  private PartitionSummary summary(RealmStatus status) {
    var phases = new LinkedHashMap<String, Integer>();
    for (int i = 0; i < PHASES.length; i++) {
      phases.put(PHASES[i].name().toLowerCase(Locale.ROOT), phaseCounts[i]);
    }
    List<PartitionSummary.Run> runs = sections.stream().map(Section::run).toList();
    return new PartitionSummary(status, scope.move(), upgrading, phases, runs, cells.array());
  }

  private static List<Integer> nodeIds(List<RealmStatus.ClusterStatus> clusters) {
    return clusters.stream()
        .flatMap(cluster -> cluster.nodes().stream())
        .map(RealmStatus.NodeStatus::id)
        .toList();
  }
}
