package dev.baton.kafka.wire;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that all of a node's connections share, in each direction. Any loop may use it. */
final class NodeRoom {
  final AtomicLong requestBytes = new AtomicLong();

  /** Answers that wait for their clients to read them. */
  final AtomicLong unsentBytes = new AtomicLong();

  /** Large answers that are being gathered, or are on their way to their sockets. */
  final AtomicLong gatheredBytes = new AtomicLong();

  /** Counts the times that a request had to wait for room. */
  final AtomicLong requestsDelayed = new AtomicLong();

  boolean isCrowdedWithAnswers() {
    return gatheredBytes.get() + unsentBytes.get() > Limits.CROWDED_ANSWER_BYTES;
  }

  boolean isFullOfAnswers() {
    return unsentBytes.get() > Limits.NODE_UNSENT_BYTES;
  }
}
