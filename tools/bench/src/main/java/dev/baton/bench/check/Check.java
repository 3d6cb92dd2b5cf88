package dev.baton.bench.check;

import org.jspecify.annotations.Nullable;

/** One rule, watching one partition. Its class name is its name in reports. */
interface Check {
  /**
   * Returns how the event breaks the rule, or null if it does not.
   *
   * @param history all that came before this event
   */
  @Nullable String inspect(Event event, History history);

  /** By how much the last breach missed a time, if the rule is about one. */
  default long lastMissMs() {
    return 0;
  }
}
