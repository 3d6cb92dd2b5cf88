package dev.baton.core.peer;

import dev.baton.core.flow.Allowance;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.LinkUse;
import java.util.List;

/**
 * This node's share of a limited link, for one kind of traffic. Each node works out its own from
 * what the others say that they use, so the limit depends on no node's survival.
 */
final class LinkShare {
  /** A node that has had to wait wants more for this long. */
  private static final long WANTING_MS = 1_000;

  final Allowance allowance;
  private double usedPerSecond;
  private long heldBackAtMs = Integer.MIN_VALUE;
  private boolean wantsMore;

  /** The others have had an interval in which to hear that it wants more. */
  private boolean hasAsked;

  LinkShare(Scheduler scheduler) {
    allowance = new Allowance(scheduler);
  }

  /** Ends an interval, and gives the bytes that were spent in it. */
  long measure(long nowMs, long elapsedMs) {
    long bytes = allowance.takeSpentBytes();
    usedPerSecond = ClusterLink.movingRate(usedPerSecond, bytes, elapsedMs);
    heldBackAtMs = allowance.takeHeldBack() ? nowMs : heldBackAtMs;
    hasAsked = wantsMore;
    wantsMore = nowMs - heldBackAtMs < WANTING_MS;
    return bytes;
  }

  boolean hasJustAsked() {
    return wantsMore && !hasAsked;
  }

  LinkUse.Share use() {
    return LinkUse.Share.newBuilder()
        .setBytesPerSecond(Math.max(0, (long) usedPerSecond))
        .setWantsMore(wantsMore)
        .build();
  }

  /**
   * Divides a rate by max-min fairness: those that want more get equal parts of what the rest
   * leave. Until it has asked, a node takes little more than it did, or all might take the whole.
   */
  void divide(double bytesPerSecond, List<LinkUse.Share> others) {
    long[] contented =
        others.stream()
            .filter(other -> !other.getWantsMore())
            .mapToLong(LinkUse.Share::getBytesPerSecond)
            .sorted()
            .toArray();
    double left = bytesPerSecond;
    int takers = others.size() + 1;
    for (int i = 0; i < contented.length && contented[i] < left / takers; i++) {
      left -= contented[i];
      takers--;
    }
    double unasked = Math.max(bytesPerSecond / (others.size() + 1), 2 * usedPerSecond);
    allowance.setBytesPerSecond(hasAsked ? left / takers : Math.min(left / takers, unasked));
  }
}
