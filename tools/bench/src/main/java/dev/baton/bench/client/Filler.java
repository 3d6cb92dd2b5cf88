package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.Producer;

/** Fills a topic as fast as the brokers take it. Every message is recorded like any other. */
public final class Filler {
  /** Big values keep the record small, and the cost of a message out of the way. */
  public static final int VALUE_BYTES = 16_000;

  /** Just under the megabyte that brokers accept by default. */
  public static final int BATCH_BYTES = 1_000_000;

  private static final int BATCH_MESSAGES = BATCH_BYTES / (VALUE_BYTES + 100);

  /** Keeps clear of the numbers of all other producers. */
  private static final int FIRST_NUMBER = 1 << 30;

  private final Topic topic;
  private final long messages;
  private final Recorder recorder;
  private final AtomicLong batchesTaken = new AtomicLong();

  public Filler(Topic topic, long bytes, Recorder recorder) {
    this.topic = topic;
    this.messages = Math.ceilDiv(bytes, VALUE_BYTES);
    this.recorder = recorder;
  }

  /** Closes the producers, and returns whether every message was acknowledged. */
  public boolean fill(List<Producer<byte[], byte[]>> producers, Duration patience)
      throws InterruptedException {
    long wanted = recorder.acknowledged.sum() + messages;
    for (int n = 0; n < producers.size(); n++) {
      int number = n;
      recorder.startThread("bench-filler-" + n, () -> pour(producers.get(number), number));
    }
    try {
      new Countdown(
              () -> recorder.failed.sum() > 0 ? 0 : wanted - recorder.acknowledged.sum(), patience)
          .await();
    } finally {
      batchesTaken.set(messages);
      producers.forEach(producer -> producer.close(Duration.ZERO));
    }
    recorder.add(Count.BACKLOG_BYTES, messages * VALUE_BYTES);
    return recorder.acknowledged.sum() >= wanted;
  }

  private void pour(Producer<byte[], byte[]> producer, int number) {
    for (long batch; (batch = batchesTaken.getAndIncrement()) * BATCH_MESSAGES < messages; ) {
      PartitionLedger partition = topic.partitions().get((int) (batch % topic.partitions().size()));
      var send = new Schedule.Send(partition, "backlog", VALUE_BYTES, Schedule.Purpose.EXTRA, 0);
      for (long n = Math.min(BATCH_MESSAGES, messages - batch * BATCH_MESSAGES); n > 0; n--) {
        Message message =
            Message.sent(send, FIRST_NUMBER + number, recorder.clock.nowNanos(), recorder);
        Sender.send(producer, partition.name(), message, false);
      }
    }
  }
}
