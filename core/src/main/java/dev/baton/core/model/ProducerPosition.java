package dev.baton.core.model;

import dev.baton.core.proto.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * How far an idempotent producer has written in a partition.
 *
 * @param transaction the one that it has open there, if that has records
 * @param openFrom the first offset of that transaction, or -1
 */
public record ProducerPosition(
    long id, int epoch, int lastSequence, @Nullable Transaction transaction, long openFrom) {
  public ProducerPosition(long id, int epoch, int lastSequence) {
    this(id, epoch, lastSequence, null, -1);
  }
}
