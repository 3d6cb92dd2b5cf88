package dev.baton.cli.console;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Paces a polling loop, and ends it when its time is up. */
public final class Deadline {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final long startNs = System.nanoTime();
  private final @Nullable Duration limit;

  private Deadline(@Nullable Duration limit) {
    this.limit = limit;
  }

  /** With no limit, it never passes. */
  public static Deadline after(@Nullable Duration limit) {
    return new Deadline(limit);
  }

  public boolean hasPassed() {
    return limit != null && Duration.ofNanos(System.nanoTime() - startNs).compareTo(limit) >= 0;
  }

  /** Sleeps until the next try, or fails with what is in the way if there is no time for one. */
  public void pauseOrFail(String obstacle) throws InterruptedException {
    if (limit != null && hasPassed()) {
      String time = limit.toMillisPart() == 0 ? limit.toSeconds() + " s" : limit.toMillis() + " ms";
      throw new Failure("gave up after " + time + ": " + obstacle);
    }
    Thread.sleep(POLL_INTERVAL);
  }
}
