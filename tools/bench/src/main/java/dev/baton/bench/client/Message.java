package dev.baton.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Stamp;
import dev.baton.bench.timing.Latencies;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/** One message, from its send to its outcome, whichever kind of producer carries it. */
public final class Message {
  private static final String DELIVER_AT = "baton-deliver-at";

  private final Schedule.Send send;
  private final Recorder recorder;
  private final Stamp stamp;
  private final byte[] key;
  private final byte[] value;

  private Message(Schedule.Send send, Stamp stamp, Recorder recorder) {
    this.send = send;
    this.recorder = recorder;
    this.stamp = stamp;
    key = send.key().getBytes(UTF_8);
    value = Payloads.write(stamp, key, send.valueBytes(), ThreadLocalRandom.current());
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
    if (recorder.clock.isTimed(dueNanos)) {
      recorder.sendDelays.record(recorder.clock.nowNanos() - dueNanos);
    }
    return new Message(
        send,
        new Stamp(partition.index(), partition.nextMessage(), producer, dueNanos, deliverAtEpochMs),
        recorder);
  }

  public Stamp stamp() {
    return stamp;
  }

  public byte[] key() {
    return key;
  }

  public byte[] value() {
    return value;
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

  public boolean hasBeenRead() {
    return send.partition().isPlaced(stamp.message());
  }

  public void acknowledged(long offset) {
    send.partition().record(new Event.Acknowledged(stamp.message(), offset));
    succeeded();
  }

  /** It was acknowledged without an offset, because its batch held a scheduled message. */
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
    recorder.ackWaits.record(stamp.partition(), stamp.dueNanos(), Latencies.INFINITE);
    recorder.failed.increment();
    recorder.error("send", send.partition().name(), error);
  }

  private void succeeded() {
    long dueNanos = stamp.dueNanos();
    recorder.ackWaits.record(stamp.partition(), dueNanos, recorder.clock.nowNanos() - dueNanos);
    recorder.acknowledged.increment();
    if (send.purpose() == Schedule.Purpose.TRAFFIC && recorder.clock.isTimed(dueNanos)) {
      recorder.achieved.increment();
    }
  }
}
