package dev.baton.control.inquiry;

import dev.baton.core.api.Usage;
import dev.baton.core.call.Calls;
import dev.baton.core.history.EarlyCopies;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.NodeStats;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Collects this node's {@link NodeStats}. All who ask during one pass over the replicas share it.
 */
public final class StatsCollector {
  private static final int MAX_GROUPS_BEHIND = 20;

  private final Host host;
  private final Replicas replicas;
  private final Calls calls;
  private final UsageCollector usage;
  private final NodeCounter counter;
  private final List<Consumer<NodeStats>> waiting = new ArrayList<>();

  public StatsCollector(
      Host host, Replicas replicas, Calls calls, UsageCollector usage, NodeCounter counter) {
    this.host = host;
    this.replicas = replicas;
    this.calls = calls;
    this.usage = usage;
    this.counter = counter;
  }

  void take(Consumer<NodeStats> done) {
    waiting.add(done);
    if (waiting.size() == 1) {
      NodeStats.Builder stats = NodeStats.newBuilder();
      Slices.run(
          host.scheduler(),
          replicas.all().iterator(),
          replica -> addMissingBytes(replica, stats),
          () -> usage.collect(found -> addLags(found, stats, () -> finish(stats))));
    }
  }

  private void addMissingBytes(Replica replica, NodeStats.Builder stats) {
    if (replica.isDropped() || !replica.id().isData()) {
      return;
    }
    if (replica.route().getUnreleased()
        ? replica.mayTakePart()
        : EarlyCopies.isDue(host, replica)) {
      stats.setMissingBytes(stats.getMissingBytes() + NodeCounter.missingBytes(host, replica));
    }
  }

  private void addLags(Usage found, NodeStats.Builder stats, Runnable done) {
    stats.setLagPartitions(found.partitions());
    var worst = new PriorityQueue<>(Usage.Lag.WORST_LAST);
    Slices.run(
        host.scheduler(),
        found.groups().iterator(),
        lag -> {
          stats.setConsumerLagRecords(stats.getConsumerLagRecords() + lag.records());
          if (lag.records() > 0 || lag.retentionUsed() > 0) {
            worst.add(lag);
          }
          if (worst.size() > MAX_GROUPS_BEHIND) {
            worst.remove();
          }
        },
        () -> {
          while (!worst.isEmpty()) {
            NodeStats.Lag lag = describe(worst.remove());
            stats.addGroupsBehind(0, lag).setWorstLag(lag);
          }
          done.run();
        });
  }

  private static NodeStats.Lag describe(Usage.Lag lag) {
    return NodeStats.Lag.newBuilder()
        .setGroup(lag.group())
        .setPartition(lag.partition())
        .setRecords(lag.records())
        .setRetentionUsed(lag.retentionUsed())
        .build();
  }

  private void finish(NodeStats.Builder stats) {
    NodeState nodeState = host.directory().nodeState();
    DiskSpace disk = counter.diskSpace();
    stats
        .setNode(host.node())
        .setUptimeMs(host.directory().upForMs(host.node()))
        .setHeldRequests(calls.heldCalls())
        .setScheduled(nodeState.getScheduled())
        .setCompactionPausedPartitions(nodeState.getCompactionPause().getPartitions())
        .setCompactionPausedBytes(nodeState.getCompactionPause().getDirtyBytes())
        .setLoopLagMs(nodeState.getLagMs())
        .setStrandedClients(nodeState.getStranded().getCount())
        .setDiskFreeBytes(disk.freeBytes())
        .setDiskBytes(disk.totalBytes());
    host.observer().addStats(stats, () -> answer(stats));
  }

  private void answer(NodeStats.Builder stats) {
    List<Consumer<NodeStats>> askers = List.copyOf(waiting);
    waiting.clear();
    NodeStats own = stats.build();
    askers.forEach(done -> done.accept(own));
  }
}
