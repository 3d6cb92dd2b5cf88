package dev.baton.bench.light;

import dev.baton.bench.client.Message;
import dev.baton.bench.timing.Trail;
import java.util.ArrayList;
import java.util.List;

/** Messages of one producer for one partition, which are sent and retried together. */
final class Batch {
  /** About what a record takes besides its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 10;

  final Lane lane;
  final long createdAtNanos;
  final List<Message> messages = new ArrayList<>(1);
  final Trail trail = new Trail();
  int bytes;

  /** No more messages fit, so it does not linger. */
  boolean full;

  int baseSequence;
  int attempts;
  boolean inFlight;
  long retryAtNanos;
  int sentAtLeaderEpoch;
  short sentAtProducerEpoch;

  Batch(Lane lane, long createdAtNanos) {
    this.lane = lane;
    this.createdAtNanos = createdAtNanos;
  }

  static int sizeOf(Message message) {
    return message.key().length + message.valueBytes() + RECORD_OVERHEAD_BYTES;
  }

  /** A batch with a scheduled message in it has no offsets. Any other must have them. */
  void acknowledged(long baseOffset) {
    boolean mixed = false;
    for (Message message : messages) {
      mixed |= message.stamp().isScheduled();
    }
    for (int n = 0; n < messages.size(); n++) {
      if (mixed) {
        messages.get(n).accepted();
      } else {
        messages.get(n).acknowledged(baseOffset < 0 ? baseOffset : baseOffset + n);
      }
    }
  }
}
