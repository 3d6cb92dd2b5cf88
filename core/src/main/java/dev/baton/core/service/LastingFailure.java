package dev.baton.core.service;

import dev.baton.core.port.Scheduler;
import java.util.Optional;

/** Why one kind of call to Kafka fails, once that takes more than a few retries. */
final class LastingFailure {
  private final Scheduler scheduler;
  private String cause = "";
  private long sinceMs;
  private long shownAtMs;

  LastingFailure(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Each new cause changes the route, so causes that take turns are not all shown. */
  void onFailed(String latest) {
    long nowMs = scheduler.nowMs();
    if (cause.isEmpty()) {
      sinceMs = nowMs;
    } else if (nowMs - shownAtMs < Fronts.LASTING_MS) {
      return;
    }
    cause = latest.isEmpty() ? "Kafka gives no cause" : latest;
    shownAtMs = nowMs;
  }

  void onPassed() {
    cause = "";
  }

  boolean isFailing() {
    return !cause.isEmpty();
  }

  /** The longer a failure lasts, the less often it is tried, up to once a second. */
  long pauseMs() {
    return Math.clamp((scheduler.nowMs() - sinceMs) / 10, Fronts.RETRY_MS, 1_000);
  }

  Optional<String> cause() {
    return isFailing() && scheduler.nowMs() - sinceMs >= Fronts.LASTING_MS
        ? Optional.of(cause)
        : Optional.empty();
  }
}
