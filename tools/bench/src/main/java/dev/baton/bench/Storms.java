package dev.baton.bench;

import static dev.baton.bench.load.Load.require;

import dev.baton.bench.load.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say when retry storms come. Times count from the end of the warm-up. */
final class Storms {
  @Option(
      names = "--storm-at",
      paramLabel = "TIME",
      split = ",",
      converter = Converters.Durations.class,
      description = "Light: cut off every producer this long after the warm-up.")
  private List<Duration> times = new ArrayList<>();

  @Option(
      names = "--storm-every",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Light: do so again and again.")
  private @Nullable Duration period;

  @Option(
      names = "--storm-file",
      paramLabel = "FILE",
      description = "Light: do so whenever this file appears, and delete it.")
  private @Nullable Path file;

  private long periodsSeen;

  void check(Load load) {
    require(
        load.light() != null || (times.isEmpty() && period == null && file == null),
        "a storm needs light producers: add --light");
    require(
        period == null || period.toSeconds() >= 2,
        "a storm lasts 2s, so it cannot come more often");
  }

  /** Says yes once for each storm. */
  boolean isDue(Duration timed) throws IOException {
    boolean due = times.removeIf(time -> time.compareTo(timed) <= 0);
    if (period != null && timed.dividedBy(period) > periodsSeen) {
      periodsSeen = timed.dividedBy(period);
      due = true;
    }
    return (file != null && Files.deleteIfExists(file)) || due;
  }
}
