package dev.baton.sim.check;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.TopicSetting;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A batch goes only if somebody trimmed it, or if it was too old, or had enough bytes after it,
 * under a limit that was in force then. It takes two wrong clocks to excuse a young one.
 */
public final class RetentionIsKept {
  /** A limit may be in force until a request that was sent after its answer has been answered. */
  private static final class Limit {
    final TopicSetting setting;
    final long value;
    boolean answered;
    long replacedAtMs = Long.MAX_VALUE;

    Limit(TopicSetting setting, long value) {
      this.setting = setting;
      this.value = value < 0 ? Long.MAX_VALUE : value;
    }
  }

  private final OneDenseOrder order;
  private final LatestSurvives compaction;
  private final LongSupplier nowMs;
  private final Map<Sent, Long> sentAtMs = new HashMap<>();
  private final Map<Integer, List<Limit>> limits = new HashMap<>();
  private final Map<PartitionId, Long> mayStartAt = new HashMap<>();
  private final WrongClocks clocks;

  RetentionIsKept(
      OneDenseOrder order, LatestSurvives compaction, WrongClocks clocks, LongSupplier nowMs) {
    this.compaction = compaction;
    this.clocks = clocks;
    this.order = order;
    this.nowMs = nowMs;
  }

  public void trimAsked(PartitionId partition, long beforeOffset) {
    mayStartAt.merge(partition, beforeOffset, Math::max);
  }

  /** Returns what to run if the request is acknowledged. */
  public Runnable limitAsked(int topic, TopicSetting setting, long value) {
    List<Limit> earlier =
        limitsOf(topic).stream().filter(it -> it.setting == setting && it.answered).toList();
    var limit = new Limit(setting, value);
    limitsOf(topic).add(limit);
    return () -> {
      limit.answered = true;
      earlier.forEach(it -> it.replacedAtMs = Math.min(it.replacedAtMs, nowMs.getAsLong()));
    };
  }

  void sent(Sent batch) {
    sentAtMs.put(batch, nowMs.getAsLong());
  }

  /** Since the record at the offset was first sent. */
  long longestAgeMs(PartitionId partition, long offset) {
    Sent batch = requireNonNull(order.log(partition).floorEntry(offset)).getValue();
    return nowMs.getAsLong() - sentAtMs.getOrDefault(batch, 0L);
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
      // A simulated batch grows a little when it is compacted.
      bytesAfter +=
          compaction.mayBeCompacted(partition)
              ? KeyedPayload.whole(batch.payload(), placed.getKey(), batch.count())
                  .compacted()
                  .size()
              : batch.payload().size();
    }
    Violation.unless(
        startOffset <= order.end(partition),
        this,
        () -> "%s starts at %d, beyond its end".formatted(partition, startOffset));
    mayStartAt.put(partition, startOffset);
  }

  private boolean mayExpire(Sent batch, long bytesAfter) {
    long sentMs = sentAtMs.getOrDefault(batch, 0L);
    for (Limit limit : limitsOf(batch.partition().topic())) {
      long ageMs = Math.min(nowMs.getAsLong(), limit.replacedAtMs) - sentMs;
      long measure =
          limit.setting == TopicSetting.RETENTION_MS
              ? ageMs + clocks.earlyMs() + clocks.backdatedMs()
              : bytesAfter;
      if (ageMs >= 0 && measure >= limit.value) {
        return true;
      }
    }
    return false;
  }

  private List<Limit> limitsOf(int topic) {
    return limits.computeIfAbsent(
        topic,
        _ -> {
          var initial =
              new Limit(TopicSetting.RETENTION_MS, TopicSetting.RETENTION_MS.defaultValue);
          initial.answered = true;
          return new ArrayList<>(List.of(initial));
        });
  }
}
