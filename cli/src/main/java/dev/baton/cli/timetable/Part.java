package dev.baton.cli.timetable;

import java.time.Duration;
import java.time.Instant;

/** One role of a host. A host plays all of its parts at once. */
interface Part {
  Duration POLL = Duration.ofMillis(200);

  /** Returns when the timetable is over, and throws if this part has failed. */
  void play() throws Exception;

  static void sleepUntil(Instant time) throws InterruptedException {
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), time).toMillis()));
  }
}
