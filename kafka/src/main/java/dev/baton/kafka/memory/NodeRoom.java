package dev.baton.kafka.memory;

/**
 * What all of a node's connections share: their number, and memory in each direction. Any loop may
 * use it.
 */
public final class NodeRoom {
  public final ConnectionQuotas quotas = ConnectionQuotas.ofThisProcess();
  public final SharedBytes requests = new SharedBytes(Limits.NODE_BYTES_IN_FLIGHT);

  /** Answers that wait for their clients to read them. */
  public final SharedBytes unsent = new SharedBytes(Limits.NODE_UNSENT_BYTES);

  /** See {@link Limits#NODE_PARTITION_BYTES}. */
  public final SharedBytes partitions = new SharedBytes(Limits.NODE_PARTITION_BYTES);

  public boolean isCrowdedWithAnswers() {
    return unsent.used() > Limits.CROWDED_ANSWER_BYTES;
  }
}
