package dev.baton.kafka.wire;

/**
 * Whether a member may still be repeating a commit, as far as one of its connections shows. Its own
 * loop records, and any may ask whether all are settled.
 */
public final class CommitOutcomes {
  /** kafkajs gives a commit up after five retries, which take about 10 s. */
  private static final long RETRIES_MS = 15_000;

  /** A member that is not answered for so long may have timed out, or have been at another node. */
  private static final long SILENCE_MS = 10_000;

  private volatile long failedAtMs = ClientProfile.NEVER;
  private volatile long presentSinceMs = Long.MAX_VALUE;
  private volatile long answeredAtMs = ClientProfile.NEVER;

  private long vouchedAtMs = ClientProfile.NEVER;
  private String group = "";
  private long member;

  /** The member is a hash of its id. */
  public void joined(String group, long member) {
    this.group = group;
    this.member = member;
  }

  public String group() {
    return group;
  }

  public long member() {
    return member;
  }

  /** For each heartbeat and commit. Only a commit counts as failed. */
  public void answered(boolean failed, long nowMs) {
    if (nowMs - answeredAtMs > SILENCE_MS) {
      presentSinceMs = nowMs;
    }
    answeredAtMs = nowMs;
    if (failed) {
      failedAtMs = nowMs;
      vouchedAtMs = ClientProfile.NEVER;
    }
  }

  /** The node at which the member was before has said that nothing had failed there. */
  public void vouchFor(long nowMs) {
    if (nowMs - failedAtMs > RETRIES_MS) {
      vouchedAtMs = nowMs;
    }
  }

  /** Whether it has no commit to repeat, though its coordinator changed at that time. */
  public boolean hasNoRepeats(long changedAtMs, long nowMs) {
    return vouchedAtMs >= changedAtMs || (nowMs - changedAtMs > RETRIES_MS && areAllSettled(nowMs));
  }

  /** Whether all that the member could still be repeating came by here, and none of it failed. */
  public boolean areAllSettled(long nowMs) {
    return nowMs - failedAtMs > RETRIES_MS
        && nowMs - answeredAtMs <= SILENCE_MS
        && nowMs - presentSinceMs > RETRIES_MS;
  }
}
