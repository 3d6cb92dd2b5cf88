package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KafkaBatch;
import java.util.ArrayList;

/**
 * Keeps rebalances from ending just before their groups move. Members then read their offsets, and
 * Kafka 3 answers "no offset" to a read that crosses its coordinator's resignation.
 *
 * <p>A rebalance ends when its record commits, which waits for every follower in the ISR. So the
 * importer does not fetch past such a record, and that group rebalances again on Baton.
 */
final class RebalanceHold {
  /** Time for members to read their offsets. Commits behind a held record wait as long. */
  static final long QUIET_MS = 1_000;

  private final Scheduler scheduler;
  private long quietFromMs = Long.MIN_VALUE;

  RebalanceHold(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The batches before the first that would end a rebalance, and has yet to commit. */
  Batches admit(Batches got) {
    var admitted = new ArrayList<KafkaBatch>();
    for (KafkaBatch batch : got.batches()) {
      if (OffsetsLog.endsRebalance(batch)) {
        if (batch.getBaseOffset() >= got.highWatermark()) {
          break;
        }
        quietFromMs = scheduler.nowMs() + QUIET_MS;
      }
      admitted.add(batch);
    }
    return new Batches(admitted, got.logStartOffset(), got.highWatermark());
  }

  boolean isQuiet() {
    return scheduler.nowMs() >= quietFromMs;
  }
}
