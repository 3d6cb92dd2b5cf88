package dev.baton.bench.light;

import dev.baton.bench.client.Message;
import dev.baton.bench.timing.Stage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One producer's batches for one partition, and their sequence numbers, by the rules of the stock
 * client's {@code RecordAccumulator} and {@code TransactionManager}.
 */
final class Lane {
  final Route route;
  private final Deque<Batch> unsent = new ArrayDeque<>(1);

  /** Sent at least once and not yet settled, in order of sequence. */
  private final Deque<Batch> open = new ArrayDeque<>(2);

  private short producerEpoch;
  private int nextSequence;
  private int acknowledgedEnd;

  Lane(Route route) {
    this.route = route;
  }

  /** Returns the batch that took the message. */
  Batch append(Message message) {
    Batch last = unsent.peekLast();
    int bytes = Batch.sizeOf(message);
    if (last != null && last.bytes + bytes > Stock.BATCH_BYTES) {
      last.full = true;
    }
    if (last == null || last.full) {
      last = new Batch(this, message.stamp().dueNanos());
      last.trail.enter(Stage.QUEUED, route.leader, message.sentNanos());
      unsent.add(last);
    }
    message.follow(last.trail);
    last.messages.add(message);
    last.bytes += bytes;
    return last;
  }

  boolean isEmpty() {
    return unsent.isEmpty() && open.isEmpty();
  }

  @Nullable Batch oldest() {
    return open.isEmpty() ? unsent.peek() : open.peek();
  }

  /**
   * The batch that may go next, linger apart. Retries go one at a time, oldest first, and hold up
   * all that is newer. A retry skips its back-off if the partition has a new leader.
   */
  @Nullable Batch next(long nowNanos, short latestProducerEpoch) {
    for (Batch batch : open) {
      if (!batch.inFlight) {
        boolean rested = nowNanos >= batch.retryAtNanos || route.epoch > batch.sentAtLeaderEpoch;
        return batch == open.peek() && rested ? batch : null;
      }
    }
    return open.isEmpty() || producerEpoch == latestProducerEpoch ? unsent.peek() : null;
  }

  /** Takes the batch that {@link #next} gave, and numbers it if it is new. */
  void sending(Batch batch, short latestProducerEpoch) {
    if (batch.attempts++ == 0) {
      if (producerEpoch != latestProducerEpoch) {
        restart(latestProducerEpoch);
      }
      open.add(unsent.remove());
      number(batch);
    }
    batch.inFlight = true;
    batch.sentAtLeaderEpoch = route.epoch;
    batch.sentAtProducerEpoch = producerEpoch;
  }

  void settled(Batch batch, boolean acknowledged) {
    if (!open.remove(batch)) {
      unsent.remove(batch);
    }
    if (acknowledged && batch.sentAtProducerEpoch == producerEpoch) {
      acknowledgedEnd = Math.max(acknowledgedEnd, batch.baseSequence + batch.messages.size());
    }
  }

  /** Whether the refusal says that the broker has lost its place in this lane's sequence. */
  boolean mustRestart(Batch batch, Errors refusal, long logStartOffset) {
    return batch.sentAtProducerEpoch == producerEpoch
        && switch (refusal) {
          case OUT_OF_ORDER_SEQUENCE_NUMBER -> batch.baseSequence == acknowledgedEnd;
          case UNKNOWN_PRODUCER_ID -> logStartOffset != -1;
          default -> false;
        };
  }

  /** Numbers the open batches from 0 again. Any that was stored already will be stored twice. */
  void restart(short newProducerEpoch) {
    producerEpoch = newProducerEpoch;
    nextSequence = 0;
    acknowledgedEnd = 0;
    open.forEach(this::number);
  }

  List<Batch> inFlight() {
    return open.stream().filter(batch -> batch.inFlight).toList();
  }

  private void number(Batch batch) {
    batch.baseSequence = nextSequence;
    nextSequence += batch.messages.size();
  }
}
