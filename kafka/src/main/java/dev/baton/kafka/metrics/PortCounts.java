package dev.baton.kafka.metrics;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sums over all client loops, since the Kafka port opened.
 *
 * @param answers has only the outcomes that have occurred
 * @param throttles by Kafka's name for the quota
 */
public record PortCounts(
    Map<Outcome, Long> answers,
    Map<String, Long> throttles,
    long fetches,
    long fetchedBytes,
    long failedLogins) {
  /** Kafka's names, such as {@code Fetch} and {@code OFFSET_OUT_OF_RANGE}. */
  public record Outcome(String api, String error) {}

  public static final PortCounts NONE = sumOf(List.of());

  public static PortCounts sumOf(List<LoopCounters> loops) {
    var answers = new HashMap<Outcome, Long>();
    loops.forEach(loop -> loop.addAnswersTo(answers));
    var throttles = new HashMap<String, Long>();
    loops.forEach(loop -> loop.addThrottlesTo(throttles));
    return new PortCounts(
        answers,
        throttles,
        loops.stream().mapToLong(loop -> loop.fetches.get()).sum(),
        loops.stream().mapToLong(loop -> loop.fetchedBytes.get()).sum(),
        loops.stream().mapToLong(loop -> loop.failedLogins.get()).sum());
  }
}
