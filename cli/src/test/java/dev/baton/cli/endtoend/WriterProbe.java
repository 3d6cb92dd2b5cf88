package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Keeps sending {@code acks=1} writes to every broker and every node, whoever leads. */
final class WriterProbe implements AutoCloseable {
  private static final long PAUSE_MS = 10;

  private record Ack(int partition, long offset, String value, boolean byBaton) {}

  private final List<TopicPartition> partitions;
  private final Queue<Ack> acks = new ConcurrentLinkedQueue<>();
  private final List<FutureTask<?>> senders = new ArrayList<>();
  private final AtomicLong sent = new AtomicLong();
  private volatile boolean stopped;

  /** The partitions must be of one topic. */
  WriterProbe(List<TopicPartition> partitions, String brokers, String nodes) {
    this.partitions = partitions;
    start(brokers, false);
    start(nodes, true);
  }

  void stop() throws Exception {
    stopped = true;
    for (FutureTask<?> sender : senders) {
      sender.get();
    }
  }

  /** Just past the last record that Baton has acknowledged. */
  long end(TopicPartition partition) {
    return of(partition, true).stream().mapToLong(Ack::offset).max().orElseThrow() + 1;
  }

  /**
   * Both sides have taken writes, never at the same offset, and the log has all of Baton's.
   *
   * @param brokersFailed Kafka itself then loses {@code acks=1} writes
   */
  void check(TopicPartition partition, List<RecordBatch> log, boolean brokersFailed) {
    Map<Long, String> stored = new HashMap<>();
    log.forEach(batch -> batch.forEach(it -> stored.put(it.offset(), Utils.utf8(it.value()))));
    var batonsOffsets = of(partition, true).stream().map(Ack::offset).collect(Collectors.toSet());
    assertThat(of(partition, false))
        .isNotEmpty()
        .filteredOn(it -> batonsOffsets.contains(it.offset()))
        .as("taken by both sides")
        .isEmpty();
    assertThat(acks)
        .filteredOn(
            it -> it.partition() == partition.partition() && (it.byBaton() || !brokersFailed))
        .filteredOn(it -> !it.value().equals(stored.get(it.offset())))
        .as("acknowledged and lost")
        .isEmpty();
  }

  @Override
  public void close() {
    stopped = true;
  }

  private List<Ack> of(TopicPartition partition, boolean byBaton) {
    return acks.stream()
        .filter(it -> it.partition() == partition.partition() && it.byBaton() == byBaton)
        .toList();
  }

  private void start(String addresses, boolean isBaton) {
    for (String address : addresses.split(",", -1)) {
      senders.add(new FutureTask<>(() -> keepSending(address, isBaton)));
      Thread.ofPlatform().start(senders.getLast());
    }
  }

  private boolean keepSending(String address, boolean isBaton) throws InterruptedException {
    while (!stopped) {
      try (var client = new RawClient(address)) {
        while (!stopped) {
          send(client, isBaton);
          Thread.sleep(PAUSE_MS);
        }
      } catch (IOException _) {
        Thread.sleep(10 * PAUSE_MS); // The test has killed it, or it sheds its clients.
      }
    }
    return true;
  }

  private void send(RawClient client, boolean isBaton) throws IOException {
    String value = "" + sent.incrementAndGet();
    var topic = new ProduceRequestData.TopicProduceData().setName(partitions.getFirst().topic());
    for (TopicPartition partition : partitions) {
      var record = new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8));
      topic
          .partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(partition.partition())
                  .setRecords(MemoryRecords.withRecords(Compression.NONE, record)));
    }
    var request = new ProduceRequestData().setAcks((short) 1).setTimeoutMs(30_000);
    request.topicData().add(topic);
    var answer = (ProduceResponseData) client.call(RawClient.Request.of(request, 9));
    for (var outcome : answer.responses().iterator().next().partitionResponses()) {
      if (outcome.errorCode() == 0) {
        acks.add(new Ack(outcome.index(), outcome.baseOffset(), value, isBaton));
      }
    }
  }
}
