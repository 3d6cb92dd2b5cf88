package dev.baton.bench.check;

/** How long the run's topics must keep a record. It is known only once they exist. Thread-safe. */
public final class Retention {
  /** Brokers' clocks, or a broker's and this host's, may differ by this besides the known skew. */
  private static final long CLOCK_MARGIN_MS = 1_000;

  private final int clockSkewMs;
  private volatile long keptMs;
  private volatile long tombstoneMs = -1;

  /** Until it is set, any record may be deleted at any time. */
  public Retention(int clockSkewMs) {
    this.clockSkewMs = clockSkewMs;
  }

  /** Takes the topic configs of these names. A limit on bytes can delete a record of any age. */
  public void set(long retentionMs, long retentionBytes) {
    keptMs = retentionBytes >= 0 ? 0 : retentionMs < 0 ? Long.MAX_VALUE : retentionMs;
  }

  /** Takes the {@code delete.retention.ms} of topics that are compacted. */
  public void setCompacted(long deleteRetentionMs) {
    tombstoneMs = deleteRetentionMs;
  }

  public boolean compacts() {
    return tombstoneMs >= 0;
  }

  public boolean mayExpire() {
    return keptMs != Long.MAX_VALUE;
  }

  long certainTombstoneMs() {
    return tombstoneMs - clockSkewMs - CLOCK_MARGIN_MS;
  }

  long keptMs() {
    return keptMs;
  }

  /** A record that is deleted at a lower age is lost. */
  long certainMs() {
    return keptMs - clockSkewMs - CLOCK_MARGIN_MS;
  }
}
