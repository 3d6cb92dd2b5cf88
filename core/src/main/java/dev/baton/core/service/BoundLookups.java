package dev.baton.core.service;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;

/**
 * When clients last asked where a partition starts and ends. Every node asks the leader first, so
 * only it can show that a consumer has not asked for the start.
 */
public final class BoundLookups {

  private long startAtMs;
  private long endAtMs = Long.MIN_VALUE / 2;

  /** An earlier leader may have been asked for the start until then. */
  public BoundLookups(long termSinceMs) {
    startAtMs = termSinceMs;
  }

  /** Notes a barrier's look-up, and adds to its answer what it asks of earlier ones. */
  public Reply onAnswer(Request.Barrier barrier, Reply answer, long nowMs) {
    if (barrier.getLooksUpEnd()) {
      endAtMs = nowMs;
    } else if (barrier.hasLooksUpEnd()) {
      startAtMs = nowMs;
    }
    if (!barrier.getWithLookups()) {
      return answer;
    }
    return answer.toBuilder()
        .setStartLookedUpAgoMs(nowMs - startAtMs)
        .setEndLookedUpAgoMs(nowMs - endAtMs)
        .build();
  }
}
