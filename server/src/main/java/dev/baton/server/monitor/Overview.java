package dev.baton.server.monitor;

import dev.baton.core.api.LoadNote;
import dev.baton.core.api.PartitionSummary;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.Usage;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeStats;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that the web page shows. Counts run from each node's start, and the page makes rates of them.
 *
 * @param cells see {@link PartitionSummary}
 * @param bucketsMs the upper bounds of the histograms' buckets, without the last, which has none
 * @param vitals each node's stats, under the name that the JSON has always had
 */
@SuppressWarnings("ArrayRecordComponent")
public record Overview(
    RealmStatus status,
    List<LoadNote> loadNotes,
    @Nullable Intent move,
    Map<String, Integer> phases,
    List<PartitionSummary.Run> topics,
    byte[] cells,
    List<Double> bucketsMs,
    List<Node> vitals) {

  /** The latest move. */
  public record Intent(long id, String from, String to, String state, long startedMs) {}

  /** One node's {@link NodeStats}. */
  public record Node(
      int id,
      long uptimeMs,
      int connections,
      int dependentClients,
      List<String> dependentExamples,
      List<Long> writeWaits,
      List<Long> sealToOpen,
      int heldRequests,
      long forwardedRequests,
      long copiedBytes,
      long missingBytes,
      long consumerLag,
      int lagPartitions,
      List<Usage.Lag> groupsBehind,
      @Nullable Disk disk) {}

  /** Records are refused once no more than the reserve is free. */
  public record Disk(long totalBytes, long freeBytes, long reserveBytes, boolean filling) {}

  static Overview of(PartitionSummary summary, List<NodeStats> stats) {
    return new Overview(
        summary.status(),
        LoadNote.of(summary.status()),
        summary.move().getId() == 0 ? null : intent(summary.move()),
        summary.phases(),
        summary.topics(),
        summary.cells(),
        Arrays.stream(Histogram.BOUNDS_MICROS).mapToObj(micros -> micros / 1e3).toList(),
        stats.stream().map(Overview::node).toList());
  }

  private static Intent intent(Move move) {
    String state = NodeLog.label(move.getState());
    return new Intent(move.getFirstId(), move.getFrom(), move.getTo(), state, move.getStartedMs());
  }

  private static Node node(NodeStats stats) {
    return new Node(
        stats.getNode(),
        stats.getUptimeMs(),
        stats.getConnections(),
        stats.getDependentClients(),
        stats.getDependentExamplesList(),
        stats.getWriteWaitsList(),
        stats.getSealToOpenList(),
        stats.getHeldRequests(),
        stats.getForwardedRequests(),
        stats.getCopiedBytes(),
        stats.getMissingBytes(),
        stats.getConsumerLagRecords(),
        stats.getLagPartitions(),
        stats.getGroupsBehindList().stream().map(Overview::lag).toList(),
        disk(new DiskSpace(stats.getDiskFreeBytes(), stats.getDiskBytes())));
  }

  private static Usage.Lag lag(NodeStats.Lag lag) {
    return new Usage.Lag(
        lag.getGroup(), lag.getRecords(), lag.getRetentionUsed(), lag.getPartition());
  }

  private static @Nullable Disk disk(DiskSpace space) {
    return space.totalBytes() == 0
        ? null
        : new Disk(space.totalBytes(), space.freeBytes(), space.reserveBytes(), space.isFilling());
  }
}
