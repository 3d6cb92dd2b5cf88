package dev.baton.bench.client;

import dev.baton.bench.client.Schedule.Send;
import dev.baton.bench.timing.RunClock;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Producer;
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
    recorder.meters.add(Count.PRODUCE_REQUESTS, producer.metrics(), "request-total");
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
          Message message = Message.sent(send, id, dueNanos, recorder);
          send(producer, send.partition().name(), message, schedule.delaysAny());
        }
        dueNanos += schedule.nextGapNanos();
      }
    }
  }

  /**
   * Sends a message and records its outcome.
   *
   * @param mayLackOffset the stock producer does not say whether a message shared its batch with a
   *     scheduled one, so any message of a producer that schedules may get offset -1
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets the outcome.
  static void send(
      Producer<byte[], byte[]> producer,
      TopicPartition to,
      Message message,
      boolean mayLackOffset) {
    try {
      producer.send(
          message.toRecord(to),
          (metadata, error) -> {
            if (error != null) {
              message.failed(error);
            } else if (message.stamp().isScheduled() || (mayLackOffset && !metadata.hasOffset())) {
              message.accepted();
            } else {
              message.acknowledged(metadata.offset());
            }
          });
    } catch (RuntimeException e) {
      message.failed(e);
    }
  }
}
