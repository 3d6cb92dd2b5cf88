package dev.baton.server.net;

import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;

/** Warns of trouble that may recur many times a second. It belongs to one thread. */
public final class RateLimitedLog {
  private static final long PERIOD_NANOS = 60_000_000_000L;
  private static final int MAX_PER_PERIOD = 32;

  private final Logger log;
  private final Set<String> made = new HashSet<>();
  private long periodStartNanos = System.nanoTime();

  public RateLimitedLog(Logger log) {
    this.log = log;
  }

  /** Logs each distinct message once a minute at most, and only the first few of them. */
  public void warn(String message) {
    if (System.nanoTime() - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = System.nanoTime();
      made.clear();
    }
    if (made.size() < MAX_PER_PERIOD && made.add(message)) {
      log.warn("{}", message);
    }
  }
}
