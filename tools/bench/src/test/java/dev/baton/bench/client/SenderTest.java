package dev.baton.bench.client;

import static dev.baton.bench.timing.Incidents.countAfterWarmUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.timing.Latencies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SenderTest {
  private static final long GAP_NANOS = 1_000_000;

  private final Recorder recorder = new Recorder(Map.of("t", 3));
  private final StuckProducer producer = new StuckProducer();

  @Test
  void aBlockedSendMovesNoIntendedTimeAndDropsNothingDue() throws InterruptedException {
    Duration stall = Duration.ofMillis(100);
    runWithStall(stall);

    List<Long> dueNanos =
        producer.history().stream().map(r -> Payloads.read(r.key(), r.value()).dueNanos()).toList();
    assertThat(dueNanos).hasSizeGreaterThanOrEqualTo(100);
    for (int n = 0; n < dueNanos.size(); n++) {
      assertThat(dueNanos.get(n)).isEqualTo(dueNanos.getFirst() + n * GAP_NANOS);
    }
    // The second message was never blocked itself, and is charged all the same.
    assertThat(recorder.ackWaits.worstOn(1).nanos()).isGreaterThan(stall.toNanos() - GAP_NANOS);
    assertThat(recorder.acknowledged.sum()).isEqualTo(dueNanos.size());
    assertThat(recorder.violations.list()).isEmpty();
  }

  @Test
  void aFailedSendWaitsForEver() throws InterruptedException {
    producer.sendException = new TimeoutException("no broker");
    runWithStall(Duration.ofMillis(1));

    assertThat(recorder.ackWaits.worstOn(0).nanos()).isEqualTo(Latencies.INFINITE);
    assertThat(recorder.ackWaits.latencies().summary().p50Ms()).isInfinite();
    assertThat(countAfterWarmUp(recorder.errors.list()))
        .isPositive()
        .isEqualTo(recorder.sent.sum());
  }

  @Test
  void onlyQuietPartitionsAreProbed() {
    Probes probes = new Probes(recorder.partitions, 3, 32);
    List<Integer> probed = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      recorder.partitions.get(1).nextMessage("key");
      IntStream.range(0, 3)
          .mapToObj(_ -> probes.nextSend())
          .filter(send -> send != null)
          .forEach(
              send -> {
                PartitionLedger partition = send.partition();
                partition.nextMessage("key");
                probed.add(partition.index());
              });
    }
    assertThat(probed).containsExactly(0, 2, 0, 2);
  }

  /** Sends to each partition in turn, with the first send held until after the load has stopped. */
  private void runWithStall(Duration stall) throws InterruptedException {
    recorder.clock.startTiming();
    Sender sender =
        new Sender(0, producer, new Probes(recorder.partitions, 3 * GAP_NANOS, 32), recorder);
    Thread thread = sender.start();
    producer.entered.join();
    Thread.sleep(stall);
    sender.stopAt(recorder.clock.nowNanos());
    producer.released.complete(true);
    thread.join();
  }

  private static final class StuckProducer extends MockProducer<byte[], byte[]> {
    final CompletableFuture<Boolean> entered = new CompletableFuture<>();
    final CompletableFuture<Boolean> released = new CompletableFuture<>();

    StuckProducer() {
      super(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public synchronized Future<RecordMetadata> send(
        ProducerRecord<byte[], byte[]> record, Callback callback) {
      entered.complete(true);
      released.join();
      if (sendException != null) {
        throw sendException;
      }
      long offset =
          history().stream().filter(r -> r.partition().equals(record.partition())).count();
      return super.send(
          record,
          (metadata, error) ->
              callback.onCompletion(
                  new RecordMetadata(
                      new TopicPartition(metadata.topic(), record.partition()), offset, 0, 0, 0, 0),
                  error));
    }
  }
}
