package dev.baton.bench.client;

import dev.baton.bench.check.Event;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * A group of one stock member that moves its commit on purpose, in rounds. A broker that guards
 * against stale commits by refusing or ignoring lower ones fails here.
 *
 * <p>In a round, the admin client resets the empty group. The member joins and must resume there.
 * It seeks back, must read from there, commits that offset, and leaves.
 */
public final class Rewinder {
  public static final String CHECK = "RewindsWork";

  private static final Duration REST = Duration.ofSeconds(1);

  /** An operator's access to a group's commits. */
  interface Operator {
    void reset(TopicPartition partition, long offset)
        throws ExecutionException, InterruptedException;

    long committed(TopicPartition partition) throws ExecutionException, InterruptedException;
  }

  private final Group group;
  private final TopicPartition partition;
  private final Consumer<byte[], byte[]> consumer;
  private final Operator operator;
  private final Recorder recorder;
  private volatile boolean stopping;
  private boolean finishedARound;

  /** It uses the group's first partition. */
  public Rewinder(Group group, Consumer<byte[], byte[]> consumer, Admin admin, Recorder recorder) {
    this(group, consumer, new AdminOperator(admin, group.name()), recorder);
  }

  Rewinder(Group group, Consumer<byte[], byte[]> consumer, Operator operator, Recorder recorder) {
    this.group = group;
    this.partition = group.partitions().getFirst().name();
    this.consumer = consumer;
    this.operator = operator;
    this.recorder = recorder;
  }

  public Thread start() {
    return recorder.startThread(group.name(), this::run);
  }

  /** Makes it end after a whole round. */
  public void stop() {
    stopping = true;
  }

  private void run() {
    try {
      for (tryRound(); !stopping || !finishedARound; tryRound()) {
        Thread.sleep(REST);
      }
    } catch (InterruptedException | InterruptException _) {
      Thread.interrupted(); // Or the consumer would refuse to close.
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  /** A failure leaves the commit in doubt, but the next round starts by setting it. */
  private void tryRound() throws InterruptedException {
    long end = recorder.partition(partition).end();
    long first = recorder.partition(partition).safeOffset();
    if (end < first + 2) {
      return;
    }
    long resetTo = ThreadLocalRandom.current().nextLong(first + 1, end);
    try {
      reset(resetTo);
      rewind(resetTo, ThreadLocalRandom.current().nextLong(first, resetTo));
      recorder.add(Count.REWINDS, 1);
      finishedARound = true;
    } catch (InterruptException e) {
      throw e;
    } catch (ExecutionException | KafkaException e) {
      recorder.error("rewind", group.name(), e);
    }
  }

  private void reset(long offset) throws ExecutionException, InterruptedException {
    operator.reset(partition, offset);
    expect("after a reset, its commit is", operator.committed(partition), offset);
  }

  private void rewind(long from, long to) throws ExecutionException, InterruptedException {
    consumer.subscribe(List.of(partition.topic()), new PauseOthers());
    try {
      expect("after a reset, it resumed at", nextOffset(from), from);
      consumer.seek(partition, to);
      expect("after a seek, it read", nextOffset(to), to);
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(to)));
    } finally {
      leave();
    }
    expect("after a seek, its commit is", operator.committed(partition), to);
  }

  /**
   * If its metadata is due, Java holds the LeaveGroup back until its next call to a broker. The
   * group would not be empty, and every reset would fail until the session ran out.
   */
  private void leave() {
    consumer.unsubscribe();
    consumer.committed(Set.of(partition));
  }

  /** Compaction may have removed the expected record, so any later one then counts as that. */
  private long nextOffset(long expected) {
    while (true) {
      var records = consumer.poll(Member.POLL).records(partition);
      if (!records.isEmpty()) {
        long offset = records.getFirst().offset();
        return recorder.retention.compacts() ? Math.min(offset, expected) : offset;
      }
    }
  }

  private void expect(String what, long found, long wanted) {
    if (found != wanted) {
      recorder.violations.add(
          CHECK, "%s on %s: %s %d, not %d".formatted(group.name(), partition, what, found, wanted));
    }
  }

  private record AdminOperator(Admin admin, String group) implements Operator {
    @Override
    public void reset(TopicPartition partition, long offset)
        throws ExecutionException, InterruptedException {
      admin
          .alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset)))
          .all()
          .get();
    }

    @Override
    public long committed(TopicPartition partition)
        throws ExecutionException, InterruptedException {
      var commits = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
      OffsetAndMetadata commit = commits.get(partition);
      return commit == null ? Event.NO_COMMIT : commit.offset();
    }
  }

  private final class PauseOthers implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
      consumer.pause(assigned.stream().filter(each -> !each.equals(partition)).toList());
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> revoked) {}
  }
}
