package dev.baton.kafka.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Notices when one of the loops that a request passes has stood still, as in a paused process or a
 * suspended machine. A request that lay through that may have outlasted its sender's patience. Any
 * thread may ask.
 */
public final class Stalls implements AutoCloseable {
  public static final long STALL_MS = 2_000;

  private static final long BEAT_MS = 100;

  /** Within so many beats a loop has surely looked at all of its sockets. */
  private static final int BEATS_TO_POLL = 4;

  /** TCP doubles its pause after each loss, up to this. */
  private static final long LONGEST_RESEND_MS = 120_000;

  /** For the first pause, and for a network that returns after its machine. */
  private static final long RESEND_SLACK_MS = 10_000;

  private final LongSupplier bootNanos;
  private final long originNanos;
  private final LongSupplier lostMs;
  private final long lostAtStartMs;
  private final List<Pulse> pulses;
  private volatile long polledAtMs;
  private final AtomicLong lastWokeAtMs = new AtomicLong(Long.MIN_VALUE);
  private final AtomicLong resentByMs = new AtomicLong(Long.MIN_VALUE);
  private volatile boolean closed;

  /**
   * @param lostMs gives the time that has passed unseen by this machine's clocks
   */
  public Stalls(
      Collection<? extends ScheduledExecutorService> loops,
      LongSupplier bootNanos,
      LongSupplier lostMs) {
    this.bootNanos = bootNanos;
    originNanos = bootNanos.getAsLong();
    this.lostMs = lostMs;
    lostAtStartMs = lostMs.getAsLong();
    pulses = loops.stream().distinct().map(Pulse::new).toList();
    pulses.forEach(Pulse::beatLater);
  }

  /** What a loop now finds on a socket that was empty, or on the port, arrived after this time. */
  public long polledAtMs() {
    return polledAtMs;
  }

  /** Whether a loop has stood still since that time, even one that has yet to run again. */
  public boolean anySince(long timeMs) {
    return anySince(timeMs, nowMs());
  }

  /** The same, for the last so many milliseconds. */
  public boolean anyWithin(long ms) {
    long nowMs = nowMs();
    return anySince(nowMs - ms, nowMs);
  }

  private boolean anySince(long timeMs, long nowMs) {
    for (int i = 0; i < pulses.size(); i++) {
      if (nowMs - pulses.get(i).beatAtMs > STALL_MS) {
        return true;
      }
    }
    return lastWokeAtMs.get() > timeMs;
  }

  /**
   * Whether what was sent in a stall since that time may still be arriving. A frozen machine takes
   * no packets, and their senders' kernels repeat them ever more slowly.
   */
  public boolean mayHaveLostPacketsSince(long timeMs) {
    return lastWokeAtMs.get() > timeMs && polledAtMs < resentByMs.get();
  }

  public long nowMs() {
    return (bootNanos.getAsLong() - originNanos) / 1_000_000 + lostMs.getAsLong() - lostAtStartMs;
  }

  @Override
  public void close() {
    closed = true;
  }

  private final class Pulse {
    private final ScheduledExecutorService loop;
    private final Deque<Long> latestBeats = new ArrayDeque<>();
    volatile long beatAtMs;
    volatile long earlierBeatAtMs;

    Pulse(ScheduledExecutorService loop) {
      this.loop = loop;
    }

    void beatLater() {
      try {
        var _ = loop.schedule(this::beat, BEAT_MS, MILLISECONDS);
      } catch (RejectedExecutionException stopping) {
        // A loop that has shut down counts as stalled.
      }
    }

    private void beat() {
      long nowMs = nowMs();
      // Before the beat is shown, so that there is no instant at which neither tells of the stall.
      if (nowMs - beatAtMs > STALL_MS) {
        long resendMs = Math.min(2 * (nowMs - beatAtMs), LONGEST_RESEND_MS) + RESEND_SLACK_MS;
        resentByMs.accumulateAndGet(nowMs + resendMs, Math::max);
        lastWokeAtMs.accumulateAndGet(nowMs, Math::max);
      }
      beatAtMs = nowMs;
      latestBeats.add(nowMs);
      if (latestBeats.size() == BEATS_TO_POLL) {
        earlierBeatAtMs = latestBeats.remove();
      }
      polledAtMs = pulses.stream().mapToLong(pulse -> pulse.earlierBeatAtMs).min().orElseThrow();
      if (!closed) {
        beatLater();
      }
    }
  }
}
