package dev.baton.control.inquiry;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.RetentionLimits;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.DiskReport;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.History;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells whoever places partitions how much room this node has, and how large its replicas are. */
public final class DiskReporter {
  /** A rate of writes is measured over at least this long, once a replica is that old. */
  private static final long WINDOW_MS = 10_000;

  /** Room is kept for the writes of this time, in which seats can leave or an operator can act. */
  private static final long HORIZON_MS = 3_600_000;

  /** Whole chunks expire, so a partition's size peaks this far above what its retention keeps. */
  private static final double RETENTION_PEAK = 9.0 / 8;

  /** A quiet partition may wake up, and the store needs some space beyond its records. */
  private static final double LEAST_GROWTH = 1.0 / 16;

  /** A burst, carried on for an hour, would fit nowhere, and so would prevent every repair. */
  private static final double MOST_GROWTH = 1.0 / 4;

  /** The start of a window, and the rate in the window before it, if there was one. */
  private record Sample(long appendedBytes, long atMs, @Nullable Double bytesPerMs) {}

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final NodeCounter counter;
  private PartitionMap<Sample> samples = new PartitionMap<>();

  public DiskReporter(Host host, Replicas replicas, CatalogCopy catalog, NodeCounter counter) {
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.counter = counter;
  }

  /** The room that a partition needs beyond its present bytes. */
  static long growthBytes(Topic topic, long bytes, double bytesPerMs) {
    RetentionLimits keep = RetentionLimits.of(topic);
    double peak = RETENTION_PEAK * Math.min(bytesPerMs * (double) keep.ms(), (double) keep.bytes());
    double growth = Math.min(bytesPerMs * HORIZON_MS, peak - bytes);
    return (long) Math.clamp(growth, LEAST_GROWTH * bytes, MOST_GROWTH * bytes);
  }

  void report(Consumer<DiskReport.Builder> done) {
    DiskReport.Builder report = DiskReport.newBuilder();
    var latest = new PartitionMap<Sample>();
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> add(replica, report, latest),
        () -> {
          samples = latest;
          DiskSpace disk = counter.diskSpace();
          done.accept(report.setFreeBytes(disk.freeBytes()).setTotalBytes(disk.totalBytes()));
        });
  }

  private void add(Replica replica, DiskReport.Builder report, PartitionMap<Sample> latest) {
    Topic topic = catalog.topic(replica.id().topic());
    if (topic == null || !replica.id().isData() || replica.isDropped()) {
      return;
    }
    long bytes = NodeCounter.bytes(replica);
    report
        .setStoredBytes(report.getStoredBytes() + counter.heldBytes(replica))
        .addPartitions(replica.id().packed())
        .addBytes(bytes)
        .addGrowthBytes(growthBytes(topic, bytes, measureRate(replica, latest)));
    if (replica.isStandingIn()) {
      report.addStandingIn(replica.id().packed());
    }
  }

  private double measureRate(Replica replica, PartitionMap<Sample> latest) {
    long nowMs = host.scheduler().nowMs();
    long appended =
        replica.state().content().histories().stream().mapToLong(History::appendedBytes).sum();
    Sample start = samples.get(replica.id());
    // A snapshot sets the count back.
    if (start == null || appended < start.appendedBytes()) {
      start = new Sample(appended, nowMs, null);
    }
    long elapsedMs = nowMs - start.atMs();
    double rate = (double) (appended - start.appendedBytes()) / Math.max(1, elapsedMs);
    Sample next = elapsedMs < WINDOW_MS ? start : new Sample(appended, nowMs, rate);
    latest.put(replica.id(), next);
    return next.bytesPerMs() == null ? rate : next.bytesPerMs();
  }
}
