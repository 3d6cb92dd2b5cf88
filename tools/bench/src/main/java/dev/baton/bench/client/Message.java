package dev.baton.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Stamp;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.Stage;
import dev.baton.bench.timing.Trail;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/** One message, from its send to its outcome, whichever kind of producer carries it. */
public final class Message {
  private static final String DELIVER_AT = "baton-deliver-at";

  private final Schedule.Send send;
  private final Recorder recorder;
  private final Stamp stamp;
  private final byte[] key;
  private final long valueSeed = ThreadLocalRandom.current().nextLong();
  private final long sentNanos;
  private @Nullable Trail trail;

  private Message(Schedule.Send send, Stamp stamp, long sentNanos, Recorder recorder) {
    this.sentNanos = sentNanos;
    this.send = send;
    this.recorder = recorder;
    this.stamp = stamp;
    key = send.key().getBytes(UTF_8);
  }

  /** Makes the message, and records that it was sent. */
  public static Message sent(Schedule.Send send, int producer, long dueNanos, Recorder recorder) {
    PartitionLedger partition = send.partition();
    long deliverAtEpochMs =
        send.delayMs() == 0 ? Stamp.AT_ONCE : System.currentTimeMillis() + send.delayMs();
    recorder.sent.increment();
    if (send.purpose() == Schedule.Purpose.PROBE) {
      recorder.probes.increment();
    }
    long nowNanos = recorder.clock.nowNanos();
    if (recorder.clock.isTimed(dueNanos)) {
      recorder.sendDelays.record(nowNanos - dueNanos);
    }
    return new Message(
        send,
        new Stamp(
            partition.index(),
            partition.nextMessage(send.key()),
            producer,
            dueNanos,
            deliverAtEpochMs),
        nowNanos,
        recorder);
  }

  public long sentNanos() {
    return sentNanos;
  }

  /** A light producer tells here what becomes of the message. A stock one tells nothing. */
  public void follow(Trail ofItsBatch) {
    trail = ofItsBatch;
  }

  public Stamp stamp() {
    return stamp;
  }

  public byte[] key() {
    return key;
  }

  public int valueBytes() {
    return send.valueBytes();
  }

  /**
   * The value is made anew each time, and the same. Keeping it would push more out of the cache.
   */
  public byte[] value() {
    return Payloads.write(stamp, key, valueBytes(), new SplittableRandom(valueSeed));
  }

  public void writeValue(ByteBuffer out) {
    Payloads.write(out, stamp, key, valueBytes(), new SplittableRandom(valueSeed));
  }

  public long dueEpochMs() {
    return recorder.clock.toEpochMs(stamp.dueNanos());
  }

  public List<Header> headers() {
    return stamp.isScheduled()
        ? List.of(
            new RecordHeader(DELIVER_AT, Long.toString(stamp.deliverAtEpochMs()).getBytes(UTF_8)))
        : List.of();
  }

  /** What a stock producer sends. In a compacted topic, every tenth message deletes its key. */
  @SuppressWarnings("NullAway") // Kafka's types do not say that a value may be null.
  ProducerRecord<byte[], byte[]> toRecord(TopicPartition to) {
    boolean deletes = recorder.retention.compacts() && stamp.message() % 10 == 9;
    var record =
        new ProducerRecord<>(to.topic(), to.partition(), key, deletes ? null : value(), headers());
    if (deletes) {
      record.headers().add(Payloads.TOMBSTONE_HEADER, value());
      send.partition().sentAsTombstone(stamp.message(), dueEpochMs());
    }
    return record;
  }

  public boolean hasBeenRead() {
    return send.partition().isPlaced(stamp.message());
  }

  public void acknowledged(long offset) {
    send.partition().acknowledged(stamp.message(), offset, dueEpochMs());
    succeeded();
  }

  /** It was acknowledged without an offset: its batch held a scheduled message, or was a retry. */
  public void accepted() {
    if (send.delayMs() == Delays.DISTANT_MS) {
      recorder.add(Count.DISTANT, 1);
    } else {
      send.partition().record(new Event.Accepted(stamp.message()));
      if (stamp.isScheduled()) {
        recorder.add(Count.SCHEDULED, 1);
        recorder.lastDeliveryEpochMs.accumulate(stamp.deliverAtEpochMs());
      }
    }
    succeeded();
  }

  public void failed(Exception error) {
    recorder.ackWaits.record(
        stamp.partition(),
        stamp.dueNanos(),
        Latencies.INFINITE,
        () -> stagesUntil(recorder.clock.nowNanos()));
    recorder.failed.increment();
    recorder.error("send", send.partition().name(), error);
  }

  private List<Trail.Span> stagesUntil(long endNanos) {
    long delayNanos = sentNanos - stamp.dueNanos();
    List<Trail.Span> spans =
        new ArrayList<>(List.of(Trail.Span.of(Stage.SEND_DELAY, 0, delayNanos)));
    if (trail == null) {
      spans.add(Trail.Span.of(Stage.STOCK_CLIENT, delayNanos, endNanos - sentNanos));
    } else {
      spans.addAll(trail.spans(stamp.dueNanos(), sentNanos, endNanos));
    }
    return spans;
  }

  private void succeeded() {
    long dueNanos = stamp.dueNanos();
    long nowNanos = recorder.clock.nowNanos();
    recorder.ackWaits.record(
        stamp.partition(), dueNanos, nowNanos - dueNanos, () -> stagesUntil(nowNanos));
    recorder.acknowledged.increment();
    if (send.purpose() == Schedule.Purpose.TRAFFIC && recorder.clock.isTimed(dueNanos)) {
      recorder.achievedAt(nowNanos);
    }
  }
}
