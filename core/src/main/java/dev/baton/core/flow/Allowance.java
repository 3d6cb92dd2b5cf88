package dev.baton.core.flow;

import dev.baton.core.port.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A token bucket with a line of waiters, which also measures what is spent. Whoever finds any room
 * may overdraw it, so nothing is too large. It has no limit until it is given a rate.
 */
public final class Allowance {
  private static final long STEP_MS = 10;

  /** For how long unused room is kept. */
  private static final long BURST_MS = 200;

  private final Scheduler scheduler;
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
  private double bytesPerMs = Double.POSITIVE_INFINITY;
  private double balance;
  private long balanceAtMs;
  private long spentBytes;
  private boolean heldBack;
  private boolean stepDue;

  public Allowance(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** It changes nothing, so forked code may ask. */
  public long room() {
    return isLimited() ? (long) Math.max(0, Math.ceil(balance())) : Long.MAX_VALUE;
  }

  /** A negative number returns an advance. */
  public void spend(long bytes) {
    spentBytes += bytes;
    if (isLimited()) {
      setBalance(balance() - bytes);
    }
  }

  /** Runs the action once, in its turn. One that is waiting already keeps its place. */
  public void whenRoom(Runnable action) {
    waiters.add(action);
    stepLater();
  }

  /** Returns whether it was still waiting. */
  public boolean stopWaiting(Runnable action) {
    return waiters.remove(action);
  }

  public boolean isAwaited() {
    return !waiters.isEmpty();
  }

  /** Like the figures below, it is at the full {@link dev.baton.core.port.Scale}. */
  public double bytesPerSecond() {
    return bytesPerMs * 1000 * scheduler.scale().traffic();
  }

  public void setBytesPerSecond(double rate) {
    setBalance(isLimited() ? balance() : 0);
    bytesPerMs = rate / 1000 / scheduler.scale().traffic();
  }

  /** What has been spent since the last call. */
  public long takeSpentBytes() {
    long bytes = spentBytes * scheduler.scale().traffic();
    spentBytes = 0;
    return bytes;
  }

  /** Counts as a wait: some work under way goes no faster than the rate. */
  public void noteHeldBack() {
    heldBack = true;
  }

  /** Whether anyone has waited since the last call. */
  public boolean takeHeldBack() {
    boolean wasHeldBack = heldBack;
    heldBack = isAwaited();
    return wasHeldBack;
  }

  private boolean isLimited() {
    return bytesPerMs != Double.POSITIVE_INFINITY;
  }

  private double balance() {
    return Math.min(
        balance + bytesPerMs * (scheduler.taskMs() - balanceAtMs), bytesPerMs * BURST_MS);
  }

  private void setBalance(double bytes) {
    balance = bytes;
    balanceAtMs = scheduler.taskMs();
  }

  private void stepLater() {
    heldBack = true;
    if (!stepDue) {
      stepDue = true;
      scheduler.after(STEP_MS, this::step);
    }
  }

  private void step() {
    stepDue = false;
    for (int left = waiters.size(); left > 0 && isAwaited() && room() > 0; left--) {
      waiters.removeFirst().run();
    }
    if (isAwaited()) {
      stepLater();
    }
  }
}
