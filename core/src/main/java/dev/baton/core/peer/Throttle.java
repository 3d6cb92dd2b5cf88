package dev.baton.core.peer;

import java.util.ArrayList;
import java.util.List;

/**
 * Limits what a lagging peer is sent of the replication that no quorum is waiting for.
 *
 * <p>A link keeps its order. A slow node that was sent everything would find the news of its own
 * deposal behind seconds of entries, and its clients would wait for it to read them all. So the
 * throttle closes when a probe is overdue. If the peer was only busy, the next prompt answer opens
 * it. While it may be slow, each answer lets through an allowance, which grows while the peer keeps
 * up and halves when it does not.
 */
public final class Throttle {
  private static final long MIN_ALLOWANCE_BYTES = 4 << 10;
  private static final long MAX_ALLOWANCE_BYTES = 64 << 20;

  /** How much longer than its quickest round trip a peer that keeps up may take. */
  private static final long MAX_QUEUE_MS = 200;

  /** At most one for each feed to the peer. */
  private List<Runnable> waiting = new ArrayList<>(0);

  private boolean on;
  private long allowanceBytes;
  private long creditBytes;
  private long quickestMs;
  private long grantedAtMs;

  public boolean isOn() {
    return on;
  }

  /** Gives as much of the wanted room as is left of the allowance. */
  public int take(long bytes) {
    long taken = Math.min(bytes, creditBytes);
    creditBytes -= taken;
    return (int) taken;
  }

  public void whenRoom(Runnable action) {
    waiting.add(action);
  }

  public boolean isHoldingBack() {
    return !waiting.isEmpty();
  }

  public void close() {
    if (!on) {
      on = true;
      allowanceBytes = MIN_ALLOWANCE_BYTES;
      creditBytes = 0;
      quickestMs = Long.MAX_VALUE;
    }
  }

  public void open() {
    on = false;
    wake();
  }

  /** The peer has answered a probe, and so has read all that was sent before it. */
  public void grant(long sentAtMs, long nowMs) {
    long roundTripMs = nowMs - sentAtMs;
    quickestMs = Math.min(quickestMs, roundTripMs);
    if (roundTripMs - quickestMs > MAX_QUEUE_MS) {
      // A queue shrinks only if the last allowance is read before the next is given.
      if (sentAtMs <= grantedAtMs) {
        return;
      }
      allowanceBytes = Math.max(allowanceBytes / 2, MIN_ALLOWANCE_BYTES);
    } else if (isHoldingBack()) {
      allowanceBytes = Math.min(allowanceBytes + allowanceBytes / 4, MAX_ALLOWANCE_BYTES);
    }
    grantedAtMs = nowMs;
    creditBytes = allowanceBytes;
    wake();
  }

  private void wake() {
    if (isHoldingBack()) {
      List<Runnable> woken = waiting;
      waiting = new ArrayList<>();
      woken.forEach(Runnable::run);
    }
  }
}
