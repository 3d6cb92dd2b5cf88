package dev.baton.bench.client;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Reader;
import dev.baton.bench.check.Stamp;
import dev.baton.bench.check.Violations;
import dev.baton.bench.timing.Incidents;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.RunClock;
import dev.baton.bench.timing.WaitMeter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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
  public final WaitMeter ackWaits;
  public final WaitMeter deliveryWaits;
  public final Latencies commitWaits = new Latencies();
  public final Latencies sendDelays = new Latencies();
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

  /** Spreads the partitions evenly over the topics. */
  public Recorder(List<String> topicNames, int partitionCount) {
    List<Topic> made = new ArrayList<>();
    for (String topic : topicNames) {
      int count = Math.ceilDiv(partitionCount - byName.size(), topicNames.size() - made.size());
      List<PartitionLedger> ledgers = new ArrayList<>();
      for (int number = 0; number < count; number++) {
        var name = new TopicPartition(topic, number);
        ledgers.add(new PartitionLedger(name, byName.size(), violations));
        byName.put(name, ledgers.getLast());
      }
      made.add(new Topic(topic, List.copyOf(ledgers)));
    }
    topics = List.copyOf(made);
    partitions = Topic.partitionsOf(topics);
    ackWaits = new WaitMeter(clock, partitionCount);
    deliveryWaits = new WaitMeter(clock, partitionCount);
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
      partition.record(new Event.Finished(group.name()));
      if (!group.lagging() && partition.lag(group.name()) > 0) {
        deliveryWaits.record(partition.index(), stoppedAtNanos, Latencies.INFINITE);
      }
    }
  }

  PartitionLedger partition(TopicPartition name) {
    return Objects.requireNonNull(byName.get(name), () -> name + " is not part of this run");
  }

  /** Returns the record's stamp, or null if it is damaged. */
  @Nullable Stamp recordRead(
      PartitionLedger partition, Reader reader, ConsumerRecord<byte[], byte[]> record) {
    Stamp stamp = Payloads.read(record.key(), record.value());
    partition.record(new Event.Read(reader, record.offset(), stamp));
    return stamp;
  }

  void error(String operation, Object subject, Throwable error) {
    String cause = error.getCause() == null ? "" : " (" + error.getCause() + ")";
    errors.add(
        operation + ": " + error.getClass().getSimpleName(),
        subject + ": " + error.getMessage() + cause);
  }
}
