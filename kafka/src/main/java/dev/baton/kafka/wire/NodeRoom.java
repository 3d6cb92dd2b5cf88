package dev.baton.kafka.wire;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What all of a node's connections share: their number, and memory in each direction. Any loop may
 * use it.
 */
final class NodeRoom {
  final ConnectionQuotas quotas = ConnectionQuotas.ofThisProcess();
  final SharedBytes requests = new SharedBytes(Limits.NODE_BYTES_IN_FLIGHT);

  /** Answers that wait for their clients to read them. */
  final SharedBytes unsent = new SharedBytes(Limits.NODE_UNSENT_BYTES);

  /** Large answers that are being gathered, or are on their way to their sockets. */
  final AtomicLong gatheredBytes = new AtomicLong();

  boolean isCrowdedWithAnswers() {
    return gatheredBytes.get() + unsent.used() > Limits.CROWDED_ANSWER_BYTES;
  }
}
