package dev.baton.bench;

import static dev.baton.bench.load.Load.require;
import static java.util.Objects.requireNonNullElse;

import dev.baton.bench.load.Backlog;
import dev.baton.bench.load.Light;
import dev.baton.bench.load.Scheduling;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that add light clients, scheduled messages and a backlog to a load. */
final class StressOptions {
  @Option(
      names = "--scheduled-percent",
      paramLabel = "N",
      description = "Messages that carry baton-deliver-at.")
  private double scheduledPercent;

  @Option(
      names = "--min-delay",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Their shortest delay. Default: 1s.")
  private Duration minDelay = Duration.ofMillis(Scheduling.NONE.minDelayMs());

  @Option(
      names = "--max-delay",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Their longest delay. Default: 10s.")
  private Duration maxDelay = Duration.ofMillis(Scheduling.NONE.maxDelayMs());

  @Option(
      names = "--distant-percent",
      paramLabel = "N",
      description = "Further messages, for a month ahead, that must never appear.")
  private double distantPercent;

  @Option(
      names = "--clock-skew",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "How far a broker's clock may be ahead of this host's. Default: 0s.")
  private Duration clockSkew = Duration.ZERO;

  @Option(
      names = "--backlog",
      paramLabel = "SIZE",
      converter = Converters.Sizes.class,
      description = "First fill further partitions, such as with 10GB, for a slow group to read.")
  private long backlogBytes;

  @Option(names = "--backlog-partitions", paramLabel = "N", description = "Default: 48.")
  private int backlogPartitions = Backlog.NONE.partitions();

  @Option(names = "--light", description = "Use light clients, as the big presets do.")
  private boolean light;

  @Option(
      names = "--producer-partitions",
      paramLabel = "N",
      description = "Light: each producer writes to from 1 to N partitions.")
  private @Nullable Integer maxPartitions;

  @Option(
      names = "--wide-producers",
      paramLabel = "N",
      description = "Light: producers that write to many partitions instead.")
  private @Nullable Integer wideProducers;

  @Option(names = "--wide-partitions", paramLabel = "N", description = "Light: to how many.")
  private @Nullable Integer widePartitions;

  @Option(
      names = "--past-producers",
      paramLabel = "N",
      description = "Light: further producers that each send once in the warm-up.")
  private @Nullable Integer pastProducers;

  @Option(
      names = "--newcomers",
      paramLabel = "N",
      description = "Light: further producers a second, that time a write over fresh connections.")
  private @Nullable Integer newcomers;

  @Option(
      names = "--static-percent",
      paramLabel = "N",
      description = "Light: groups with static members.")
  private @Nullable Integer staticPercent;

  @Option(
      names = "--assign-percent",
      paramLabel = "N",
      description = "Light: groups that use plain assign.")
  private @Nullable Integer assignPercent;

  @Option(
      names = "--dormant-groups",
      paramLabel = "N",
      description = "Light: further groups that commit once and sleep until the end.")
  private @Nullable Integer dormantGroups;

  @Option(
      names = "--churning-groups",
      paramLabel = "N",
      description = "Light: further groups whose members come and go.")
  private @Nullable Integer churningGroups;

  @Option(
      names = "--rewinding-groups",
      paramLabel = "N",
      description = "Light: further stock groups that seek back and are reset, again and again.")
  private @Nullable Integer rewindingGroups;

  @Option(
      names = "--pipeline",
      paramLabel = "N",
      description = "Light: batch nothing, and skip a producer's messages while N are unanswered.")
  private @Nullable Integer pipeline;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Light: processes on this host. Default: as many as the load needs.")
  private @Nullable Integer workers;

  Scheduling scheduling() {
    return new Scheduling(
        scheduledPercent, ms(minDelay), ms(maxDelay), distantPercent, ms(clockSkew));
  }

  Backlog backlog() {
    return new Backlog(backlogBytes, backlogPartitions);
  }

  @Nullable Light light(@Nullable Light preset) {
    Light base = requireNonNullElse(preset, Light.DEFAULT);
    Light adjusted =
        new Light(
            requireNonNullElse(maxPartitions, base.maxPartitions()),
            requireNonNullElse(wideProducers, base.wideProducers()),
            requireNonNullElse(widePartitions, base.widePartitions()),
            requireNonNullElse(pastProducers, base.pastProducers()),
            requireNonNullElse(newcomers, base.newcomers()),
            requireNonNullElse(staticPercent, base.staticPercent()),
            requireNonNullElse(assignPercent, base.assignPercent()),
            requireNonNullElse(dormantGroups, base.dormantGroups()),
            requireNonNullElse(churningGroups, base.churningGroups()),
            requireNonNullElse(rewindingGroups, base.rewindingGroups()),
            requireNonNullElse(pipeline, base.pipeline()),
            requireNonNullElse(workers, base.workers()));
    if (light || preset != null) {
      return adjusted;
    }
    require(adjusted.equals(base), "a flag for light clients needs --light or a light preset");
    return null;
  }

  private static int ms(Duration time) {
    return Math.clamp(time.toMillis(), 0, Integer.MAX_VALUE);
  }
}
