package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.DiskReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What some nodes have said of their disks and of their partitions' sizes. It does not change once
 * it is put together, so a round of placement takes out of its sums just what it put in.
 *
 * <p>Sizes are asked for, and are not in the routes, which would send each change to every node.
 */
public final class DiskReports {
  /** For those who place by count alone. Everything fits. */
  public static final DiskReports NONE = new DiskReports(Map.of());

  /** A partition's retained bytes, and the room that it needs beyond them for coming writes. */
  public record Size(long bytes, long growthBytes) {
    static final Size EMPTY = new Size(0, 0);

    public long withGrowth() {
      return bytes + growthBytes;
    }
  }

  /** A disk, and the bytes of the records on it before compression. */
  record Disk(DiskSpace space, long storedBytes) {}

  private final Map<Integer, Disk> disks = new HashMap<>();
  private final Long2ObjectHashMap<Size> sizes = new Long2ObjectHashMap<>();
  private final Long2LongHashMap standIns = new Long2LongHashMap(0);

  private DiskReports(Map<Integer, DiskReport> reports) {
    reports.forEach(
        (node, report) -> {
          var space = new DiskSpace(report.getFreeBytes(), report.getTotalBytes());
          disks.put(node, new Disk(space, report.getStoredBytes()));
          report.getStandingInList().forEach(partition -> standIns.put((long) partition, node));
        });
  }

  /** Unlike {@link #NONE}, it keeps placement waiting. */
  static DiskReports unanswered() {
    return new DiskReports(Map.of());
  }

  /** Puts the nodes' reports together, a few partitions in each turn of the loop. */
  public static void of(Host host, Map<Integer, DiskReport> byNode, Consumer<DiskReports> done) {
    var all = new DiskReports(byNode);
    Slices.run(
        host.scheduler(),
        List.copyOf(byNode.values()).stream().flatMap(all::additions).iterator(),
        Runnable::run,
        () -> done.accept(all));
  }

  /** A partition of which no node has spoken counts as empty. */
  public Size size(PartitionId partition) {
    return sizes.getOrDefault(partition.packed(), Size.EMPTY);
  }

  /** The partition's bytes, or the most that there can be if no node has spoken of it. */
  long bytesAtMost(PartitionId partition) {
    return sizes.containsKey(partition.packed()) ? size(partition).bytes() : Long.MAX_VALUE;
  }

  /** The member that waits for a former one instead of copying the history, or zero. */
  int standIn(PartitionId partition) {
    return (int) standIns.get(partition.packed());
  }

  boolean hasStandIns() {
    return !standIns.isEmpty();
  }

  /** Null if the node has not answered, or has no measure of its disk. */
  @Nullable Disk disk(int node) {
    Disk disk = disks.get(node);
    return disk == null || disk.space().totalBytes() == 0 ? null : disk;
  }

  boolean awaitsDiskOf(NodeDirectory directory, int node) {
    return !disks.containsKey(node) && directory.info(node) != null;
  }

  boolean awaitsSizeOf(NodeDirectory directory, PartitionId partition, int leader) {
    return !sizes.containsKey(partition.packed()) && directory.info(leader) != null;
  }

  /** Whether some disk has changed enough since the earlier reports to matter to placement. */
  boolean differsFrom(DiskReports earlier) {
    return hasStandIns()
        || disks.entrySet().stream()
            .anyMatch(it -> differ(it.getValue(), earlier.disks.get(it.getKey())));
  }

  private static boolean differ(Disk latest, @Nullable Disk earlier) {
    long least = Math.max(1, DiskLedger.negligibleBytes(latest.space().totalBytes()) / 2);
    return earlier == null
        || Math.abs(latest.storedBytes() - earlier.storedBytes()) >= least
        || Math.abs(latest.space().freeBytes() - earlier.space().freeBytes()) >= least;
  }

  private Stream<Runnable> additions(DiskReport report) {
    return IntStream.range(0, report.getPartitionsCount()).mapToObj(i -> () -> add(report, i));
  }

  /** A replica that is behind may know of fewer records, so the largest counts. */
  private void add(DiskReport report, int place) {
    var size = new Size(report.getBytes(place), report.getGrowthBytes(place));
    Size known = sizes.get(report.getPartitions(place));
    if (known == null || known.withGrowth() < size.withGrowth()) {
      sizes.put(report.getPartitions(place), size);
    }
  }
}
