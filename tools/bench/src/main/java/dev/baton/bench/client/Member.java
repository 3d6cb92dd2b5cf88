package dev.baton.bench.client;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Reader;
import dev.baton.bench.check.Stamp;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;

/** One member of a group, on a thread of its own: it polls, records and commits. */
public final class Member {
  static final Duration POLL = Duration.ofMillis(100);

  /** An async commit's answer is seen only between polls, so a long one would add to its time. */
  private static final Duration POLL_WHILE_COMMITTING = Duration.ofMillis(2);

  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(5);

  private final Group group;
  private final Reader reader;
  private final Consumer<byte[], byte[]> consumer;
  private final Recorder recorder;
  private final LongSupplier allowance;
  private final Commits commits;
  private final Set<TopicPartition> owned = ConcurrentHashMap.newKeySet();
  private volatile boolean joined;
  private volatile boolean holdingBack;
  private volatile boolean stopping;
  private volatile boolean aborted;
  private long read;

  /** A lagging member reads no more messages than its allowance, until it may catch up. */
  public Member(
      Group group,
      int number,
      Consumer<byte[], byte[]> consumer,
      LongSupplier allowance,
      Recorder recorder) {
    this.allowance = allowance;
    this.group = group;
    this.reader = new Reader(group.name(), number);
    this.consumer = consumer;
    this.recorder = recorder;
    this.commits = new Commits(consumer, group.name(), recorder);
    this.holdingBack = group.lagging();
    recorder.meters.add(Count.FETCHES, consumer.metrics(), "fetch-total");
  }

  public Thread start() {
    return recorder.startThread(group.name() + "-" + reader.member(), this::run);
  }

  public boolean hasJoined() {
    return joined;
  }

  public int ownedPartitions() {
    return owned.size();
  }

  /** Lets a lagging member read at full speed. */
  public void catchUp() {
    holdingBack = false;
  }

  /** Makes it commit what it has read, and end. */
  public void stop() {
    stopping = true;
  }

  /** Makes it end without waiting for any broker. */
  public void abort() {
    aborted = true;
    stopping = true;
    consumer.wakeup();
  }

  private void run() {
    try {
      consumer.subscribe(group.topics().stream().map(Topic::name).toList(), new Rebalances());
      long commitAtNanos = 0;
      while (!stopping) {
        if (group.lagging()) {
          pace();
        }
        Duration timeout = commits.awaitsAnswer() ? POLL_WHILE_COMMITTING : POLL;
        deliver(poll(consumer, timeout, reader, recorder));
        if (recorder.clock.nowNanos() >= commitAtNanos) {
          commits.commit(group.commitsAsync());
          commitAtNanos = recorder.clock.nowNanos() + group.commitIntervalNanos();
        }
      }
      commitBeforeLetGo();
    } finally {
      leave();
    }
  }

  /** Polls once. A failure is recorded, and returns nothing. */
  static ConsumerRecords<byte[], byte[]> poll(
      Consumer<byte[], byte[]> consumer, Duration timeout, Reader reader, Recorder recorder) {
    try {
      return consumer.poll(timeout);
    } catch (WakeupException _) {
      return ConsumerRecords.empty();
    } catch (KafkaException | IllegalStateException e) { // The latter for an unexpected error code.
      recorder.error("poll", reader, e);
      LockSupport.parkNanos(POLL.toNanos());
      return ConsumerRecords.empty();
    }
  }

  /**
   * A stock consumer resets its position in silence. So if its first record lies beyond all that
   * its group has read, this asks whether the log's start had passed the others.
   */
  static void explainJump(
      Consumer<?, ?> consumer,
      Group group,
      Reader reader,
      PartitionLedger partition,
      List<? extends ConsumerRecord<?, ?>> records,
      Recorder recorder) {
    long expected = partition.readEnd(group.name());
    boolean compacts = recorder.retention.compacts();
    if (records.isEmpty()
        || records.getFirst().offset() <= expected
        || (compacts && !recorder.retention.mayExpire())) {
      return;
    }
    long offset = records.getFirst().offset();
    try {
      long start =
          partition.start() >= offset
              ? offset
              : consumer
                  .beginningOffsets(List.of(partition.name()))
                  .getOrDefault(partition.name(), 0L);
      if (start >= offset || (compacts && start > expected)) {
        recorder.reset(partition, group, reader, expected, Math.min(start, offset));
      }
    } catch (KafkaException e) {
      recorder.violations.add(
          Recorder.UNCHECKED,
          "%s: no broker said whether retention made %s jump to offset %d: %s"
              .formatted(partition.name(), reader, offset, e));
    }
  }

  /** A paused member still polls, so it stays in its group however far behind it is. */
  private void pace() {
    if (holdingBack && read >= allowance.getAsLong()) {
      consumer.pause(consumer.assignment());
    } else {
      consumer.resume(consumer.paused());
    }
  }

  private void deliver(ConsumerRecords<byte[], byte[]> records) {
    long nowNanos = recorder.clock.nowNanos();
    for (TopicPartition name : records.partitions()) {
      PartitionLedger partition = recorder.partition(name);
      explainJump(consumer, group, reader, partition, records.records(name), recorder);
      for (ConsumerRecord<byte[], byte[]> record : records.records(name)) {
        Stamp stamp = Payloads.read(record);
        recorder.delivered(partition, group, reader, record.offset(), stamp, null, nowNanos);
      }
    }
    read += records.count();
    commits.advance(records.nextOffsets());
  }

  private void commitBeforeLetGo() {
    if (!aborted) {
      commits.commit(false);
    }
  }

  private void leave() {
    commits.forget(owned);
    try {
      consumer.close(CloseOptions.timeout(aborted ? Duration.ZERO : LEAVE_TIMEOUT));
    } catch (KafkaException e) {
      recorder.error("close", reader, e);
    }
  }

  private final class Rebalances implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      partitions.forEach(name -> recorder.partition(name).record(new Event.Assigned(reader)));
      owned.addAll(partitions);
      joined = true;
      report("assigned", partitions);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      commitBeforeLetGo();
      letGo(partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
      letGo(partitions);
      report("lost", partitions);
    }

    private void letGo(Collection<TopicPartition> partitions) {
      commits.forget(partitions);
      partitions.forEach(owned::remove);
    }

    /** Breaking the group up is the bench's own doing. */
    private void report(String kind, Collection<TopicPartition> partitions) {
      if (!stopping) {
        recorder.rebalanced(reader, kind, partitions.size());
      }
    }
  }
}
