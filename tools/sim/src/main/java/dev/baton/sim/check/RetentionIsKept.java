package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.TopicSetting;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A batch goes only if somebody trimmed it, if some pair of wall clocks could call it too old, or
 * if enough bytes follow it. Each limit is the lowest that anybody has asked for.
 */
public final class RetentionIsKept implements Witness {
  private final OneDenseOrder order;
  private final LongSupplier nowMs;
  private final Map<Sent, Long> sentAtMs = new HashMap<>();
  private final Map<Integer, Long> keepMs = new HashMap<>();
  private final Map<Integer, Long> keepBytes = new HashMap<>();
  private final Map<PartitionId, Long> mayStartAt = new HashMap<>();
  private long leastSkewMs;
  private long greatestSkewMs;

  RetentionIsKept(OneDenseOrder order, LongSupplier nowMs) {
    this.order = order;
    this.nowMs = nowMs;
  }

  public void trimAsked(PartitionId partition, long beforeOffset) {
    mayStartAt.merge(partition, beforeOffset, Math::max);
  }

  public void limitAsked(int topic, TopicSetting setting, long limit) {
    (setting == TopicSetting.RETENTION_MS ? keepMs : keepBytes).merge(topic, limit, Math::min);
  }

  @Override
  public void clockSet(long skewMs) {
    leastSkewMs = Math.min(leastSkewMs, skewMs);
    greatestSkewMs = Math.max(greatestSkewMs, skewMs);
  }

  void sent(Sent batch) {
    sentAtMs.put(batch, nowMs.getAsLong());
  }

  void startsAt(PartitionId partition, long startOffset) {
    long excused = mayStartAt.getOrDefault(partition, 0L);
    if (startOffset <= excused) {
      return;
    }
    long bytesAfter = 0;
    for (var placed : order.log(partition).descendingMap().entrySet()) {
      Sent batch = placed.getValue();
      if (placed.getKey() + batch.count() <= excused) {
        break;
      }
      Violation.unless(
          placed.getKey() >= startOffset || mayExpire(batch, bytesAfter),
          this,
          () ->
              "%s starts at %d, but must still keep %s at %d"
                  .formatted(partition, startOffset, batch, placed.getKey()));
      bytesAfter += batch.payload().size();
    }
    Violation.unless(
        startOffset <= order.end(partition),
        this,
        () -> "%s starts at %d, beyond its end".formatted(partition, startOffset));
    mayStartAt.put(partition, startOffset);
  }

  private boolean mayExpire(Sent batch, long bytesAfter) {
    int topic = batch.partition().topic();
    long ageMs = nowMs.getAsLong() - sentAtMs.getOrDefault(batch, 0L);
    return ageMs + greatestSkewMs - leastSkewMs
            >= keepMs.getOrDefault(topic, TopicSetting.RETENTION_MS.defaultValue)
        || bytesAfter >= keepBytes.getOrDefault(topic, Long.MAX_VALUE);
  }
}
