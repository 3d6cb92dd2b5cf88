package dev.baton.adopt.envoy;

import dev.baton.core.model.CutWindow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicIdPartition;

/**
 * The envoy's clocks: how long each partition has been changing sides, and when the next may begin.
 * Losing them costs only time.
 */
final class Cuts {
  /** Time for the metadata log to show what a request has done. */
  static final long RESEND_MS = 500;

  private static final long SLOW_MS = 500;
  private static final long FIRST_BACKOFF_MS = 2_000;
  private static final long MAX_BACKOFF_MS = 120_000;

  private record Clock(long joinedAtMs, OptionalLong electedAtMs) {}

  private record Sent(Step step, int partitionEpoch, long atMs) {}

  private record Backoff(long lengthMs, long untilMs) {}

  private final Map<TopicIdPartition, Clock> underWay = new LinkedHashMap<>();
  private final Map<TopicIdPartition, Sent> sent = new LinkedHashMap<>();
  private final Map<TopicIdPartition, Backoff> backoffs = new HashMap<>();
  private final CutWindow window = new CutWindow(SLOW_MS);
  private Set<TopicCut.Key> begun = Set.of();
  private boolean isPaused;
  private double allowance;
  private long restsUntilMs = Long.MIN_VALUE;
  private int room;
  private long nowMs;

  Cuts(long nowMs) {
    this.nowMs = nowMs;
  }

  void advance(long toMs, int perSecond) {
    allowance = Math.min(perSecond, allowance + perSecond * (toMs - nowMs) / 1000.0);
    nowMs = toMs;
    isPaused = perSecond == 0;
    sent.values().removeIf(it -> nowMs - it.atMs() >= RESEND_MS);
    backoffs.values().removeIf(it -> nowMs - it.untilMs() > MAX_BACKOFF_MS);
    begun = underWay.keySet().stream().map(TopicCut.Key::of).collect(Collectors.toSet());
    // A partition that is stuck must not hold up the others.
    room =
        window.size()
            - (int)
                watched().stream().filter(it -> joinedMs(it) < Comparison.MAX_JOINED_MS).count();
  }

  /** Those whose next change in Kafka must be seen at once. */
  Set<TopicIdPartition> watched() {
    var all = new LinkedHashSet<>(underWay.keySet());
    all.addAll(sent.keySet());
    return all;
  }

  long joinedMs(TopicIdPartition partition) {
    Clock clock = underWay.get(partition);
    return clock == null ? 0 : nowMs - clock.joinedAtMs();
  }

  long electedMs(TopicIdPartition partition) {
    Clock clock = underWay.get(partition);
    return clock == null ? 0 : nowMs - clock.electedAtMs().orElse(nowMs);
  }

  /**
   * A write to a closed partition holds up its whole connection. So a slow cut is followed by a
   * rest of the same length, in which producers catch up before they meet the next.
   */
  void noteChangingSides(TopicIdPartition partition, boolean batonLeads) {
    OptionalLong electedAtMs =
        batonLeads ? OptionalLong.of(nowMs - electedMs(partition)) : OptionalLong.empty();
    var clock = new Clock(nowMs - joinedMs(partition), electedAtMs);
    underWay.put(partition, clock);
    long closedMs = electedMs(partition);
    window.noteStillClosed(clock.joinedAtMs(), closedMs, nowMs);
    if (closedMs > SLOW_MS && closedMs <= Comparison.MAX_CLOSED_MS) {
      restsUntilMs = Math.max(restsUntilMs, nowMs + closedMs);
    }
  }

  void noteAtRest(TopicIdPartition partition) {
    Clock clock = underWay.remove(partition);
    if (clock != null) {
      clock.electedAtMs().ifPresent(it -> window.noteReopened(nowMs - it));
    }
  }

  /**
   * Whether these partitions of one topic may begin now. A topic that is larger than the window
   * goes alone, and later ones wait for what it has taken beyond the move's rate. One that has
   * begun in part is not held back, as the others wait for the rest.
   */
  boolean begin(List<TopicIdPartition> together) {
    if (together.isEmpty()
        || isPaused
        || together.stream().anyMatch(it -> backsOff(it) || sent.containsKey(it))) {
      return false;
    }
    boolean fits =
        allowance >= 1 && nowMs >= restsUntilMs && room >= Math.min(together.size(), window.size());
    if (!fits && !begun.contains(TopicCut.Key.of(together.getFirst()))) {
      return false;
    }
    allowance -= together.size();
    room -= together.size();
    return true;
  }

  private boolean backsOff(TopicIdPartition partition) {
    Backoff backoff = backoffs.get(partition);
    return backoff != null && nowMs < backoff.untilMs();
  }

  /**
   * Whether to send the step now. A cancelled cut may have stopped writes, so the pause before the
   * next try doubles each time.
   */
  boolean admit(TopicIdPartition partition, int partitionEpoch, Step step) {
    Sent last = sent.get(partition);
    Backoff backoff = backoffs.get(partition);
    if (last != null && last.partitionEpoch() == partitionEpoch && last.step().equals(step)) {
      return false;
    }
    if (step instanceof Step.Cancel && !backsOff(partition)) {
      long lengthMs =
          backoff == null ? FIRST_BACKOFF_MS : Math.min(2 * backoff.lengthMs(), MAX_BACKOFF_MS);
      backoffs.put(partition, new Backoff(lengthMs, nowMs + lengthMs));
    }
    sent.put(partition, new Sent(step, partitionEpoch, nowMs));
    return true;
  }
}
