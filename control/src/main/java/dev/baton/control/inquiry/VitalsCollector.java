package dev.baton.control.inquiry;

import dev.baton.core.api.Usage;
import dev.baton.core.call.Calls;
import dev.baton.core.history.EarlyCopies;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Standing;
import dev.baton.core.proto.Vitals;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Collects this node's {@link Vitals}. All who ask during one pass over the replicas share it. */
public final class VitalsCollector {
  private static final int MAX_GROUPS_BEHIND = 20;

  private final Host host;
  private final Replicas replicas;
  private final Calls calls;
  private final UsageCollector usage;
  private final NodeCounter counter;
  private final List<Consumer<Vitals>> waiting = new ArrayList<>();

  public VitalsCollector(
      Host host, Replicas replicas, Calls calls, UsageCollector usage, NodeCounter counter) {
    this.host = host;
    this.replicas = replicas;
    this.calls = calls;
    this.usage = usage;
    this.counter = counter;
  }

  void take(Consumer<Vitals> done) {
    waiting.add(done);
    if (waiting.size() == 1) {
      Vitals.Builder vitals = Vitals.newBuilder();
      Slices.run(
          host.scheduler(),
          replicas.all().iterator(),
          replica -> addMissingBytes(replica, vitals),
          () -> usage.collect(found -> addLags(found, vitals, () -> finish(vitals))));
    }
  }

  private void addMissingBytes(Replica replica, Vitals.Builder vitals) {
    if (replica.isDropped() || !replica.id().isData()) {
      return;
    }
    if (replica.route().getUnreleased()
        ? replica.mayTakePart()
        : EarlyCopies.isDue(host, replica)) {
      vitals.setMissingBytes(vitals.getMissingBytes() + NodeCounter.missingBytes(host, replica));
    }
  }

  private void addLags(Usage found, Vitals.Builder vitals, Runnable done) {
    vitals.setLagPartitions(found.partitions());
    var worst = new PriorityQueue<>(Usage.Lag.WORST_LAST);
    Slices.run(
        host.scheduler(),
        found.groups().iterator(),
        lag -> {
          vitals.setConsumerLagRecords(vitals.getConsumerLagRecords() + lag.records());
          if (lag.records() > 0 || lag.retentionUsed() > 0) {
            worst.add(lag);
          }
          if (worst.size() > MAX_GROUPS_BEHIND) {
            worst.remove();
          }
        },
        () -> {
          while (!worst.isEmpty()) {
            Vitals.Lag lag = describe(worst.remove());
            vitals.addGroupsBehind(0, lag).setWorstLag(lag);
          }
          done.run();
        });
  }

  private static Vitals.Lag describe(Usage.Lag lag) {
    return Vitals.Lag.newBuilder()
        .setGroup(lag.group())
        .setPartition(lag.partition())
        .setRecords(lag.records())
        .setRetentionUsed(lag.retentionUsed())
        .build();
  }

  private void finish(Vitals.Builder vitals) {
    Standing standing = host.directory().standing();
    DiskSpace disk = counter.diskSpace();
    vitals
        .setNode(host.node())
        .setUptimeMs(host.directory().upForMs(host.node()))
        .setHeldRequests(calls.heldCalls())
        .setScheduled(standing.getScheduled())
        .setLoopLagMs(standing.getLagMs())
        .setDiskFreeBytes(disk.freeBytes())
        .setDiskBytes(disk.totalBytes());
    host.observer().addVitals(vitals, () -> answer(vitals));
  }

  private void answer(Vitals.Builder vitals) {
    List<Consumer<Vitals>> askers = List.copyOf(waiting);
    waiting.clear();
    Vitals own = vitals.build();
    askers.forEach(done -> done.accept(own));
  }
}
