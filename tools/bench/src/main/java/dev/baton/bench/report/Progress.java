package dev.baton.bench.report;

/**
 * A running bench's counts so far, warm-up and probes included.
 *
 * @param read deliveries to all groups, so a message counts once for each group that read it
 * @param lag acknowledged messages that the lagging groups have yet to read
 * @param worstWaitMs since the warm-up ended; infinite once a timed send has failed
 */
public record Progress(
    long sent, long acknowledged, long read, long lag, double worstWaitMs, long violations) {
  public Progress plus(Progress other) {
    return new Progress(
        sent + other.sent,
        acknowledged + other.acknowledged,
        read + other.read,
        lag + other.lag,
        Math.max(worstWaitMs, other.worstWaitMs),
        violations + other.violations);
  }
}
