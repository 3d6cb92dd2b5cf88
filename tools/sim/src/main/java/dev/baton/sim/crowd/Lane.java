package dev.baton.sim.crowd;

import dev.baton.sim.world.Timeline;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** One producer's batches for one partition, by the rules of Java's {@code RecordAccumulator}. */
final class Lane {
  private static final int BATCH_BYTES = 16_384;
  private static final int BATCH_HEADER_BYTES = 61;
  private static final int RECORD_HEADER_BYTES = 10;

  static final class Batch {
    final Lane lane;
    final Trail trail;
    final List<SimpleRecord> records = new ArrayList<>(1);
    int bytes = BATCH_HEADER_BYTES;
    boolean isFull;
    int sequence;
    boolean inFlight;
    int sentAtEpoch;
    long retryAtMs;

    Batch(Lane lane, Trail trail) {
      this.lane = lane;
      this.trail = trail;
    }
  }

  final JavaClient.Route route;
  private final Timeline timeline;
  private final Deque<Batch> unsent = new ArrayDeque<>(2);

  /** Sent at least once and not acknowledged, in order of sequence. */
  private final Deque<Batch> open = new ArrayDeque<>(2);

  private int nextSequence;

  Lane(JavaClient.Route route, Timeline timeline) {
    this.route = route;
    this.timeline = timeline;
  }

  /** A message's key is its number in the {@link Ledger}. */
  static int numberIn(ByteBuffer key) {
    return key.getInt(key.position());
  }

  /** Gives the batch that took it. */
  Batch append(SimpleRecord record) {
    int bytes = RECORD_HEADER_BYTES + record.key().remaining() + record.value().remaining();
    Batch last = unsent.peekLast();
    if (last != null && last.bytes + bytes > BATCH_BYTES) {
      last.isFull = true;
    }
    if (last == null || last.isFull) {
      last = new Batch(this, new Trail(timeline));
      unsent.add(last);
    }
    last.records.add(record);
    last.bytes += bytes;
    return last;
  }

  /**
   * The batch that may go next, linger apart. Retries go one at a time, oldest first, and hold up
   * all that is newer. A retry skips its backoff if the partition has a new leader.
   */
  @Nullable Batch next() {
    for (Batch batch : open) {
      if (!batch.inFlight) {
        boolean rested = timeline.nowMs() >= batch.retryAtMs || route.epoch > batch.sentAtEpoch;
        return batch == open.peek() && rested ? batch : null;
      }
    }
    return unsent.peek();
  }

  /** Takes the batch that {@link #next} gave. */
  void sending(Batch batch) {
    if (batch.trail.attempts++ == 0) {
      open.add(unsent.remove());
      batch.sequence = nextSequence;
      nextSequence += batch.records.size();
    }
    batch.inFlight = true;
    batch.sentAtEpoch = route.epoch;
  }

  void acknowledged(Batch batch) {
    open.remove(batch);
  }

  @Nullable Batch oldest() {
    return open.isEmpty() ? unsent.peek() : open.peek();
  }

  @Nullable Batch withSequence(int sequence) {
    for (Batch batch : open) {
      if (batch.sequence == sequence) {
        return batch;
      }
    }
    return null;
  }
}
