package dev.baton.cli.timetable;

import java.time.Duration;

/** The faults of {@link Step#FORWARD}. They come one at a time, a gap apart. */
enum Fault {
  KILL_SOURCE(1, Duration.ofSeconds(5)),
  KILL_TARGETS_CONTROLLER(2, Duration.ofSeconds(5)),
  /**
   * A target's host falls silent, and its nodes die. Unlike a true one, it loses no written page.
   */
  POWER_LOSS(3, Duration.ofSeconds(10)),
  /** A source's host falls silent. */
  CUT(4, Duration.ofSeconds(6));

  /** Until the last fault has had its gap too. */
  static final int GAPS = 5;

  /** After how many gaps it comes. */
  final int place;

  final Duration lasts;

  Fault(int place, Duration lasts) {
    this.place = place;
    this.lasts = lasts;
  }
}
