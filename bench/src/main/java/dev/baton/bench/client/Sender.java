package dev.baton.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Stamp;
import dev.baton.bench.client.Schedule.Send;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.RunClock;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One producer in an open loop, on a thread of its own. If a send blocks, the messages behind it
 * keep their intended times, and so are charged for the wait.
 */
public final class Sender {
  private final int id;
  private final Producer<byte[], byte[]> producer;
  private final Schedule schedule;
  private final Recorder recorder;
  private final RunClock clock;
  private volatile long stopAtNanos = Long.MAX_VALUE;
  private volatile @Nullable Thread thread;

  public Sender(int id, Producer<byte[], byte[]> producer, Schedule schedule, Recorder recorder) {
    this.id = id;
    this.producer = producer;
    this.schedule = schedule;
    this.recorder = recorder;
    this.clock = recorder.clock;
  }

  public Thread start() {
    Thread started = recorder.startThread("bench-producer-" + id, this::run);
    thread = started;
    return started;
  }

  /** The thread ends once all that was due before then is acknowledged or has failed. */
  public void stopAt(long nanos) {
    stopAtNanos = Math.min(stopAtNanos, nanos);
    LockSupport.unpark(thread);
  }

  /** Fails all that is due and not yet acknowledged. */
  public void abort() {
    stopAt(clock.nowNanos());
    producer.close(Duration.ZERO);
  }

  private void run() {
    try (producer) {
      long dueNanos = clock.nowNanos() + schedule.nextGapNanos();
      while (dueNanos < stopAtNanos) {
        long earlyNanos = dueNanos - clock.nowNanos();
        if (earlyNanos > 0) {
          LockSupport.parkNanos(earlyNanos);
          continue;
        }
        Send send = schedule.nextSend();
        if (send != null) {
          send(send, dueNanos);
        }
        dueNanos += schedule.nextGapNanos();
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets the outcome.
  private void send(Send send, long dueNanos) {
    PartitionLedger partition = send.partition();
    TopicPartition name = partition.name();
    Stamp stamp = new Stamp(partition.index(), partition.nextMessage(), id, dueNanos);
    byte[] key = send.key().getBytes(UTF_8);
    byte[] value = Payloads.write(stamp, key, send.valueBytes(), ThreadLocalRandom.current());
    recorder.sent.increment();
    if (send.probe()) {
      recorder.probes.increment();
    }
    if (clock.isTimed(dueNanos)) {
      recorder.sendDelays.record(clock.nowNanos() - dueNanos);
    }
    try {
      producer.send(
          new ProducerRecord<>(name.topic(), name.partition(), key, value),
          (metadata, error) -> {
            if (error == null) {
              acknowledged(send, stamp, metadata);
            } else {
              failed(send, stamp, error);
            }
          });
    } catch (RuntimeException e) {
      failed(send, stamp, e);
    }
  }

  private void acknowledged(Send send, Stamp stamp, RecordMetadata metadata) {
    long dueNanos = stamp.dueNanos();
    recorder.ackWaits.record(stamp.partition(), dueNanos, clock.nowNanos() - dueNanos);
    send.partition().record(new Event.Acknowledged(stamp.message(), metadata.offset()));
    recorder.acknowledged.increment();
    if (!send.probe() && clock.isTimed(dueNanos)) {
      recorder.achieved.increment();
    }
  }

  private void failed(Send send, Stamp stamp, Exception error) {
    recorder.ackWaits.record(stamp.partition(), stamp.dueNanos(), Latencies.INFINITE);
    recorder.failed.increment();
    recorder.error("send", send.partition().name(), error);
  }
}
