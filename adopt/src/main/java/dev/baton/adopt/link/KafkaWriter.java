package dev.baton.adopt.link;

import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;

/**
 * A producer that one of Kafka's partitions remembers. If it is transactional, its writes fail from
 * the cut until Kafka is retired.
 *
 * <p>Kafka cannot tell a stopped producer from an idle one. So the plan refuses those that are
 * active, and asks the operator about the others. A cut then waits only for those that have written
 * since.
 */
public record KafkaWriter(long producerId, boolean inTransaction, long lastWriteMs) {
  /** The plan takes a producer for idle after this time. */
  public static final long IDLE_MS = 60_000;

  /** A cut asks for less, so that it waits for none that the plan has passed. */
  public static final long CUT_IDLE_MS = IDLE_MS / 2;

  /** Between transactions the time is the last marker's, by a broker's clock. */
  public KafkaWriter(ProducerState state) {
    this(state.producerId(), state.currentTxnStartOffset() >= 0, state.lastTimestamp());
  }

  public boolean isActiveSince(long timeMs) {
    return inTransaction || lastWriteMs >= timeMs;
  }
}
