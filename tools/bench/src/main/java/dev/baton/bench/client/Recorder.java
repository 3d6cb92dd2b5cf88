package dev.baton.bench.client;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Reader;
import dev.baton.bench.check.Retention;
import dev.baton.bench.check.Stamp;
import dev.baton.bench.check.Violations;
import dev.baton.bench.timing.Incidents;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.RunClock;
import dev.baton.bench.timing.Stage;
import dev.baton.bench.timing.Trail;
import dev.baton.bench.timing.WaitMeter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Where all the clients of a run report, and all that they have reported. Thread-safe. */
public final class Recorder {
  /** The violation of a run that could not be checked in full, and so must not pass. */
  public static final String UNCHECKED = "Unchecked";

  public final RunClock clock = new RunClock();
  public final Violations violations = new Violations();
  public final Incidents errors = new Incidents(clock);
  public final Incidents rebalances = new Incidents(clock);
  public final Meters meters = new Meters();
  public final Retention retention;
  public final WaitMeter ackWaits;
  public final WaitMeter deliveryWaits;

  /** From a fresh producer's start until its partition has taken a write from one. */
  public final WaitMeter newcomerWaits;

  public final Latencies commitWaits = new Latencies();
  public final Latencies sendDelays = new Latencies();

  /** From the time for which a message was scheduled to its delivery to a group that keeps up. */
  public final Latencies lateness = new Latencies();

  /** The latest time for which an acknowledged message is scheduled, distant ones apart. */
  public final LongAccumulator lastDeliveryEpochMs = new LongAccumulator(Math::max, 0);

  public final LongAdder sent = new LongAdder();
  public final LongAdder probes = new LongAdder();
  public final LongAdder acknowledged = new LongAdder();
  public final LongAdder failed = new LongAdder();
  public final LongAdder read = new LongAdder();
  public final LongAdder readBack = new LongAdder();
  public final LongAdder audits = new LongAdder();

  /** Acknowledged messages that were due after the warm-up, probes apart. */
  public final LongAdder achieved = new LongAdder();

  public final List<Topic> topics;
  public final List<PartitionLedger> partitions;
  private final Map<TopicPartition, PartitionLedger> byName = new HashMap<>();
  private final Map<Long, LongAdder> achievedBySecond = new ConcurrentHashMap<>();
  private final Map<Integer, LongAdder> acknowledgedByNode = new ConcurrentHashMap<>();
  private final Map<Count, LongAdder> counts = new ConcurrentHashMap<>();

  /** For brokers that share this host's clock. */
  public Recorder(Map<String, Integer> partitionsByTopic) {
    this(partitionsByTopic, 0);
  }

  /** Keeps the topics in the map's order. */
  public Recorder(Map<String, Integer> partitionsByTopic, int clockSkewMs) {
    retention = new Retention(clockSkewMs);
    List<Topic> made = new ArrayList<>();
    for (var entry : partitionsByTopic.entrySet()) {
      String topic = entry.getKey();
      int count = entry.getValue();
      List<PartitionLedger> ledgers = new ArrayList<>();
      for (int number = 0; number < count; number++) {
        var name = new TopicPartition(topic, number);
        ledgers.add(new PartitionLedger(name, byName.size(), violations, clockSkewMs, retention));
        byName.put(name, ledgers.getLast());
      }
      made.add(new Topic(topic, List.copyOf(ledgers)));
    }
    topics = List.copyOf(made);
    partitions = Topic.partitionsOf(topics);
    ackWaits = new WaitMeter(clock, partitions.size());
    deliveryWaits = new WaitMeter(clock, partitions.size());
    newcomerWaits = new WaitMeter(clock, partitions.size());
  }

  public void add(Count count, long amount) {
    counts.computeIfAbsent(count, _ -> new LongAdder()).add(amount);
  }

  /** Counts one, unless the load is still warming up. */
  public void addIfTimed(Count count) {
    if (clock.isTimed(clock.nowNanos())) {
      add(count, 1);
    }
  }

  void achievedAt(long nanos) {
    achieved.increment();
    long second = TimeUnit.NANOSECONDS.toSeconds(clock.timedNanosAt(nanos));
    achievedBySecond.computeIfAbsent(second, _ -> new LongAdder()).increment();
  }

  /** How much of {@link #achieved} came in a given second after the warm-up. */
  public long achievedIn(long second) {
    LongAdder sum = achievedBySecond.get(second);
    return sum == null ? 0 : sum.sum();
  }

  /** By {@link Count#key}. */
  public Map<String, Long> counts() {
    Map<String, Long> sums = new TreeMap<>();
    counts.forEach((count, sum) -> sums.put(count.key, sum.sum()));
    return sums;
  }

  /** Starts a thread whose crash fails the run. */
  public Thread startThread(String name, Runnable work) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, e) -> violations.add(UNCHECKED, name + " crashed: " + e))
        .start(work);
  }

  /** Closes a group's account. What a caught-up group never got has waited for ever. */
  public void finished(Group group, long stoppedAtNanos) {
    for (PartitionLedger partition : group.partitions()) {
      long readEnd = partition.readEnd(group.name());
      if (partition.start() > readEnd) {
        reset(partition, group, new Reader(group.name(), 0), readEnd, partition.start());
      }
      partition.record(new Event.Finished(group.name()));
      if (retention.compacts()) {
        add(Count.COMPACTED, partition.skippedOffsets(group.name()));
      }
      if (!group.lagging() && partition.lag(group.name()) > 0) {
        deliveryWaits.record(partition.index(), stoppedAtNanos, Latencies.INFINITE);
      }
    }
  }

  /** A member went to the log's start. Any messages that it missed have waited for ever. */
  public void reset(PartitionLedger partition, Group group, Reader reader, long from, long start) {
    partition.record(new Event.StartAudited(start));
    partition.record(new Event.Reset(reader, from, start));
    if (!group.lagging() && start > from) {
      deliveryWaits.record(partition.index(), clock.nowNanos(), Latencies.INFINITE);
    }
  }

  /** A node has acknowledged so many messages of light producers. */
  public void acknowledgedBy(int node, int messages) {
    if (clock.isTimed(clock.nowNanos())) {
      acknowledgedByNode.computeIfAbsent(node, _ -> new LongAdder()).add(messages);
    }
  }

  /** Since the warm-up. */
  public Map<Integer, Long> acknowledgedByNode() {
    Map<Integer, Long> sums = new TreeMap<>();
    acknowledgedByNode.forEach((node, sum) -> sums.put(node, sum.sum()));
    return sums;
  }

  PartitionLedger partition(TopicPartition name) {
    return Objects.requireNonNull(byName.get(name), () -> name + " is not part of this run");
  }

  /**
   * A member of a group got a record.
   *
   * @param stamp null if the record is damaged
   * @param trail null for a stock member
   */
  public void delivered(
      PartitionLedger partition,
      Group group,
      Reader reader,
      long offset,
      @Nullable Stamp stamp,
      @Nullable Trail trail,
      long nowNanos) {
    // What is read again after a rebalance was delivered already.
    boolean timed = !group.lagging() && offset >= partition.readEnd(group.name());
    partition.record(new Event.Read(reader, offset, stamp));
    read.increment();
    if (stamp == null || !timed) {
      return;
    }
    if (!stamp.isScheduled()) {
      long dueNanos = stamp.dueNanos();
      deliveryWaits.record(
          partition.index(),
          dueNanos,
          nowNanos - dueNanos,
          () ->
              trail == null
                  ? List.of(Trail.Span.of(Stage.STOCK_CLIENT, 0, nowNanos - dueNanos))
                  : trail.spans(dueNanos, dueNanos, nowNanos));
    } else if (clock.isTimed(stamp.dueNanos())) {
      long lateMs = System.currentTimeMillis() - stamp.deliverAtEpochMs();
      lateness.record(TimeUnit.MILLISECONDS.toNanos(lateMs));
    }
  }

  /** The application learnt how a commit went. */
  public void committed(String committer, long sentNanos, @Nullable Exception error) {
    if (clock.isTimed(sentNanos)) {
      commitWaits.record(error == null ? clock.nowNanos() - sentNanos : Latencies.INFINITE);
    }
    if (error != null) {
      error("commit", committer, error);
    }
  }

  /** Forming the groups, in the warm-up, is the bench's own doing. */
  public void rebalanced(Reader reader, String kind, int partitionCount) {
    if (clock.isTimed(clock.nowNanos())) {
      rebalances.add(
          "rebalance: partitions " + kind, reader + ": " + partitionCount + " partitions");
    }
  }

  public void error(String operation, Object subject, Throwable error) {
    String cause = error.getCause() == null ? "" : " (" + error.getCause() + ")";
    errors.add(
        operation + ": " + error.getClass().getSimpleName(),
        subject + ": " + error.getMessage() + cause);
  }
}
