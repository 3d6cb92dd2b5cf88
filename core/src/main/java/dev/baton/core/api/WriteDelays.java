package dev.baton.core.api;

/**
 * The worst that a node's Kafka port has seen of writes in some span of time.
 *
 * @param waitMs from a write's bytes reaching the socket until its answer, or until now
 * @param meanWaitMs the same for most writes, where a few wait for other nodes or for a handoff
 * @param recordAgeMs from a batch's own timestamp until its answer. That includes its wait in the
 *     producer, but is only as true as that producer's timestamps and clock
 */
public record WriteDelays(long waitMs, long meanWaitMs, long recordAgeMs) {
  public static final WriteDelays NONE = new WriteDelays(0, 0, 0);

  public WriteDelays max(WriteDelays other) {
    return new WriteDelays(
        Math.max(waitMs, other.waitMs),
        Math.max(meanWaitMs, other.meanWaitMs),
        Math.max(recordAgeMs, other.recordAgeMs));
  }
}
