package dev.baton.bench;

import static java.util.Objects.requireNonNullElse;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Load.CommitStyle;
import dev.baton.bench.load.Load.Protocol;
import dev.baton.bench.load.Preset;
import dev.baton.bench.run.BenchException;
import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that describe a load: a preset, and any of its numbers. */
final class LoadOptions {
  @Option(
      names = "--load",
      paramLabel = "NAME",
      converter = Converters.Presets.class,
      description =
          "The preset that the flags below adjust: small, the default, or depot; or, with light"
              + " clients, counts, counts-wide, northwind, fan-in or fan-out.")
  private Preset preset = Preset.SMALL;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiply the preset's counts and rate, such as by 0.1.")
  private double scale = 1;

  @Option(names = "--topics", paramLabel = "N", description = "Topics to create.")
  private @Nullable Integer topics;

  @Option(names = "--partitions", paramLabel = "N", description = "Partitions over all topics.")
  private @Nullable Integer partitions;

  @Option(names = "--replicas", paramLabel = "N", description = "Default: the brokers' choice.")
  private @Nullable Integer replicas;

  @Option(
      names = "--topic-config",
      paramLabel = "NAME=VALUE",
      description = "A config for every topic, such as its retention.")
  private Map<String, String> topicConfigs = new HashMap<>();

  @Option(names = "--keys", paramLabel = "N", description = "Distinct keys in each topic.")
  private @Nullable Integer keys;

  @Option(names = "--zipf", paramLabel = "EXPONENT", description = "Skew of the keys; 0 is none.")
  private @Nullable Double zipf;

  @Option(names = "--probe-interval-ms", paramLabel = "MS", description = "Silence before a probe.")
  private @Nullable Integer probeIntervalMs;

  @Option(names = "--producers", paramLabel = "N", description = "Producers.")
  private @Nullable Integer producers;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second, in all.")
  private @Nullable Integer rate;

  @Option(names = "--min-value-bytes", paramLabel = "N", description = "The smallest value.")
  private @Nullable Integer minValueBytes;

  @Option(names = "--max-value-bytes", paramLabel = "N", description = "The largest value.")
  private @Nullable Integer maxValueBytes;

  @Option(
      names = "--compression",
      paramLabel = "CODEC",
      description = "none, gzip, snappy, lz4 or zstd.")
  private @Nullable String compression;

  @Option(names = "--linger-ms", paramLabel = "MS", description = "The producers' linger.ms.")
  private @Nullable Integer lingerMs;

  @Option(names = "--groups", paramLabel = "N", description = "Groups that keep up.")
  private @Nullable Integer groups;

  @Option(names = "--members", paramLabel = "N", description = "Members of each such group.")
  private @Nullable Integer members;

  @Option(
      names = "--lagging-groups",
      paramLabel = "N",
      description = "Further groups that stay far behind until the end.")
  private @Nullable Integer lagging;

  @Option(
      names = "--group-protocol",
      paramLabel = "NAME",
      converter = Converters.Protocols.class,
      description = "classic, consumer or mixed.")
  private @Nullable Protocol protocol;

  @Option(
      names = "--commit",
      paramLabel = "STYLE",
      converter = Converters.CommitStyles.class,
      description = "sync, async, auto (light only) or mixed.")
  private @Nullable CommitStyle commitStyle;

  @Option(names = "--commit-interval-ms", paramLabel = "MS", description = "Time between commits.")
  private @Nullable Integer commitIntervalMs;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = Converters.Durations.class,
      description = "Checked but not timed, from when the groups have settled.")
  private @Nullable Duration warmUp;

  @Option(names = "--seed", paramLabel = "N", description = "Fixes keys, sizes and send times.")
  private @Nullable Long seed;

  @Option(
      names = "--client-config",
      paramLabel = "FILE",
      description = "A properties file for every client. Put secrets here.")
  private @Nullable Path clientConfig;

  @Option(
      names = {"-X", "--client-property"},
      paramLabel = "NAME=VALUE",
      description = "A setting for every client.")
  private Map<String, String> clientProperties = new HashMap<>();

  @Mixin private StressOptions stress = new StressOptions();

  Load load() {
    Load base = preset.load().scaled(scale);
    return new Load(
        new Load.Topics(
            requireNonNullElse(topics, base.topics().count()),
            requireNonNullElse(partitions, base.topics().partitions()),
            requireNonNullElse(replicas, base.topics().replicas()),
            topicConfigs),
        new Load.Keys(
            requireNonNullElse(keys, base.keys().count()),
            requireNonNullElse(zipf, base.keys().zipfExponent()),
            requireNonNullElse(probeIntervalMs, base.keys().probeIntervalMs())),
        new Load.Producers(
            requireNonNullElse(producers, base.producers().count()),
            requireNonNullElse(rate, base.producers().messagesPerSecond()),
            requireNonNullElse(minValueBytes, base.producers().minValueBytes()),
            requireNonNullElse(maxValueBytes, base.producers().maxValueBytes()),
            requireNonNullElse(compression, base.producers().compression()),
            requireNonNullElse(lingerMs, base.producers().lingerMs())),
        new Load.Groups(
            requireNonNullElse(groups, base.groups().count()),
            requireNonNullElse(members, base.groups().members()),
            requireNonNullElse(lagging, base.groups().lagging()),
            requireNonNullElse(protocol, base.groups().protocol()),
            requireNonNullElse(commitStyle, base.groups().commitStyle()),
            requireNonNullElse(commitIntervalMs, base.groups().commitIntervalMs())),
        requireNonNullElse(warmUp, base.warmUp()),
        requireNonNullElse(seed, base.seed()),
        allClientProperties(),
        stress.scheduling(),
        stress.backlog(),
        stress.light(base.light()));
  }

  private Map<String, String> allClientProperties() {
    Map<String, String> all = new HashMap<>();
    if (clientConfig != null) {
      try {
        all.putAll(SmallFiles.properties(clientConfig));
      } catch (IOException e) {
        throw new BenchException("cannot read --client-config: " + e.getMessage());
      }
    }
    all.putAll(clientProperties);
    return all;
  }
}
