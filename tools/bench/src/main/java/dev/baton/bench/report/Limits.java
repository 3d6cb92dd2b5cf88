package dev.baton.bench.report;

import dev.baton.bench.timing.Latencies;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What fails a run besides a violation, which always does.
 *
 * @param planned any client error or rebalance after the warm-up fails the run
 * @param maxWait a longer worst wait fails the run
 */
public record Limits(boolean planned, @Nullable Duration maxWait) {
  public static final Limits NONE = new Limits(false, null);

  /** The promises of a planned move or upgrade. */
  public static final Limits PLANNED = new Limits(true, Latencies.PROMISED);
}
