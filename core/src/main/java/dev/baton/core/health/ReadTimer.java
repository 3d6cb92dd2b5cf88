package dev.baton.core.health;

import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;

/** Finds out when this node's reads of its disk hang, and when to stop waiting for them. */
final class ReadTimer {
  /** Reads start in order, so under mere load the oldest one changes far more often. */
  private static final long HUNG_AFTER_MS = 4_000;

  /**
   * A disk that has answered within this time is slow, and may have the only copy. It is twice as
   * long as any client waits for a fetch by default.
   */
  private static final long SLOWEST_READ_MS = 120_000;

  /** Covers the pause before a reader that got nothing asks again. */
  private static final long PATIENT_FOR_MS = 30_000;

  /** One bad sector holds one thread, and the other threads' reads get this long. */
  private static final long GIVE_UP_EVERY_MS = 300;

  private final Journal journal;
  private final Scheduler scheduler;
  private final Runnable giveUp;
  private long oldestRead;
  private long oldestSinceMs;
  private long patientUntilMs = Long.MIN_VALUE;
  private long giveUpAtMs;

  ReadTimer(Journal journal, Scheduler scheduler, Runnable giveUp) {
    this.journal = journal;
    this.scheduler = scheduler;
    this.giveUp = giveUp;
  }

  void sample() {
    long nowMs = scheduler.nowMs();
    long oldest = journal.oldestRead();
    if (oldest != oldestRead) {
      long tookMs = nowMs - oldestSinceMs;
      if (oldestRead != 0 && tookMs >= HUNG_AFTER_MS) {
        // On a slow disk, every repeat of a read would be given up too.
        patientUntilMs = tookMs < SLOWEST_READ_MS ? nowMs + PATIENT_FOR_MS : nowMs;
      }
      oldestRead = oldest;
      oldestSinceMs = nowMs;
      giveUpAtMs = nowMs + (nowMs < patientUntilMs ? SLOWEST_READ_MS : HUNG_AFTER_MS);
    } else if (oldest != 0 && nowMs >= giveUpAtMs) {
      giveUpAtMs = nowMs + GIVE_UP_EVERY_MS;
      giveUp.run();
    }
  }

  /** For how long a read has hung, or zero. */
  int hungMs() {
    long ageMs = scheduler.nowMs() - oldestSinceMs;
    return oldestRead != 0 && oldestRead == journal.oldestRead() && ageMs >= HUNG_AFTER_MS
        ? (int) ageMs
        : 0;
  }
}
