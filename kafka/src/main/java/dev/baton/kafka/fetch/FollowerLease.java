package dev.baton.kafka.fetch;

import dev.baton.core.model.BarrierRequest.RenewReadLease;
import dev.baton.core.model.Replies;
import dev.baton.core.model.StaleReads;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.mirror.Mirror;
import org.jspecify.annotations.Nullable;

/**
 * Whether a replica that does not lead keeps up well enough to serve consumers. It cannot tell a
 * quiet partition from a leader that no longer feeds it. So while it has such consumers it keeps
 * asking where the partition ends, and serves them only if it has reached a recent answer. A
 * deletion of records is acknowledged only once the earlier answers have run out. After a stall a
 * leader asks too.
 */
final class FollowerLease {
  enum State {
    HELD,
    /** The first answer is not due yet. */
    AWAITED,
    NONE
  }

  /** A record waits this long at worst, and then for its consumer to turn to the leader. */
  private static final long LEASE_MS = StaleReads.FOLLOWER_MS;

  static final long CHECK_MS = LEASE_MS / 2;

  private final Mirror mirror;
  private final Tail tail;
  private boolean checking;
  private boolean asking;
  private long wantedAtMs;
  private long askedAtMs;
  private long heldUntilMs;
  private long awaitedUntilMs;

  /** The answer to the latest question, until this replica has reached it. */
  private @Nullable Reply bounds;

  private boolean reachedLatest = true;

  FollowerLease(Mirror mirror, Tail tail) {
    this.mirror = mirror;
    this.tail = tail;
  }

  /** Keeps asking the leader for a while. */
  void want() {
    wantedAtMs = mirror.scheduler().nowMs();
    renewIfReached();
    if (!checking) {
      checking = true;
      awaitedUntilMs = reachedLatest ? wantedAtMs + CHECK_MS : wantedAtMs;
      check();
    }
  }

  /** Since the latest question whose answer this replica has reached. */
  long ageMs() {
    renewIfReached();
    return heldUntilMs == 0
        ? Long.MAX_VALUE
        : mirror.scheduler().nowMs() - (heldUntilMs - LEASE_MS);
  }

  State state() {
    want();
    if (wantedAtMs < heldUntilMs) {
      return State.HELD;
    }
    return wantedAtMs < awaitedUntilMs ? State.AWAITED : State.NONE;
  }

  private void check() {
    renewIfReached();
    checking = mirror.scheduler().nowMs() - wantedAtMs < LEASE_MS;
    if (!checking) {
      return;
    }
    if (!asking) {
      asking = true;
      reachedLatest = false;
      bounds = null;
      askedAtMs = mirror.scheduler().nowMs();
      var question = new RenewReadLease(mirror.self().getId());
      mirror.call(tail.partition, question.toRequest(), this::onAnswer);
    }
    mirror
        .scheduler()
        .after(
            CHECK_MS,
            () -> {
              check();
              tail.wakeCursors();
            });
  }

  private void onAnswer(Reply answer) {
    asking = false;
    bounds = Replies.isOk(answer) ? answer : null;
    tail.wakeCursors();
  }

  private void renewIfReached() {
    if (bounds != null
        && tail.startOffset() >= bounds.getStartOffset()
        && tail.endOffset() >= bounds.getOffset()
        && tail.stableOffset() >= LeaderEnd.stableOffsetOf(bounds)) {
      bounds = null;
      reachedLatest = true;
      heldUntilMs = askedAtMs + LEASE_MS;
    }
  }
}
