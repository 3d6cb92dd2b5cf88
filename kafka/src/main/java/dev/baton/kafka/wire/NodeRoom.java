package dev.baton.kafka.wire;

/**
 * What all of a node's connections share: their number, and memory in each direction. Any loop may
 * use it.
 */
final class NodeRoom {
  final ConnectionQuotas quotas = ConnectionQuotas.ofThisProcess();
  final SharedBytes requests = new SharedBytes(Limits.NODE_BYTES_IN_FLIGHT);

  /** Answers that wait for their clients to read them. */
  final SharedBytes unsent = new SharedBytes(Limits.NODE_UNSENT_BYTES);

  /** See {@link Limits#NODE_PARTITION_BYTES}. */
  final SharedBytes partitions = new SharedBytes(Limits.NODE_PARTITION_BYTES);

  boolean isCrowdedWithAnswers() {
    return unsent.used() > Limits.CROWDED_ANSWER_BYTES;
  }
}
