package dev.baton.bench;

import static dev.baton.bench.load.Load.require;

import dev.baton.bench.load.Load;
import dev.baton.bench.run.Bench;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that make the same producers send more for a while. */
final class Surge {
  private static final int MAX_FACTOR = 1_000;

  @Option(
      names = "--surge-at",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Light: raise the rate this long after the warm-up.")
  private @Nullable Duration start;

  @Option(
      names = "--surge-for",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "For how long. Default: 30s.")
  private Duration length = Duration.ofSeconds(30);

  @Option(names = "--surge-factor", paramLabel = "N", description = "By how much. Default: 2.")
  private double factor = 2;

  void check(Load load) {
    require(start == null || load.light() != null, "a surge needs light producers: add --light");
    require(
        factor >= 1 && factor <= MAX_FACTOR, "a surge's factor must be from 1 to " + MAX_FACTOR);
  }

  /** Call it as timing starts. */
  void schedule(Bench bench) throws InterruptedException {
    if (start != null) {
      bench.surge(new Bench.Surge(start, length, factor));
    }
  }
}
