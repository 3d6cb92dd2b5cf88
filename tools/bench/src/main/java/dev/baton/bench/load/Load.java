package dev.baton.bench.load;

import dev.baton.bench.check.Payloads;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of a run do.
 *
 * @param warmUp how long the load runs, checked but not timed, once every group has settled
 * @param seed fixes the keys, the sizes and the schedule; values are new in every run
 * @param clientProperties extra settings for every client, which win over the bench's own
 * @param light null if all clients are stock ones
 */
public record Load(
    Topics topics,
    Keys keys,
    Producers producers,
    Groups groups,
    Duration warmUp,
    long seed,
    Map<String, String> clientProperties,
    Scheduling scheduling,
    Backlog backlog,
    @Nullable Light light) {

  /** The smallest value that can carry a message's identity and checksum. */
  public static final int MIN_VALUE_BYTES = Payloads.HEADER_BYTES;

  /** Stays under the stock producer's request limit of 1 MiB. */
  public static final int MAX_VALUE_BYTES = 1_000_000;

  private static final int MAX_STOCK_CLIENTS = 10_000;

  /** Settings that the checks depend on. */
  private static final Set<String> RESERVED_PROPERTIES =
      Set.of(
          "bootstrap.servers",
          "group.id",
          "group.protocol",
          "enable.auto.commit",
          "auto.offset.reset");

  public Load {
    require(!warmUp.isNegative(), "the warm-up must not be negative");
    clientProperties = Map.copyOf(clientProperties);
    for (String name : clientProperties.keySet()) {
      require(!RESERVED_PROPERTIES.contains(name), "the bench must set " + name + " itself");
    }
    if (light == null) {
      requireRange("stock producers", producers.count(), 1, MAX_STOCK_CLIENTS);
      requireRange("stock groups", groups.count(), 1, MAX_STOCK_CLIENTS);
      require(
          groups.commitStyle() != CommitStyle.AUTO,
          "only light clients can be checked while they commit automatically");
    } else {
      require(
          clientProperties
              .getOrDefault("security.protocol", "PLAINTEXT")
              .equalsIgnoreCase("PLAINTEXT"),
          "light clients speak only PLAINTEXT");
    }
  }

  public Load with(Topics topics) {
    return edited(draft -> draft.topics = topics);
  }

  public Load with(Keys keys) {
    return edited(draft -> draft.keys = keys);
  }

  public Load with(Producers producers) {
    return edited(draft -> draft.producers = producers);
  }

  public Load with(Groups groups) {
    return edited(draft -> draft.groups = groups);
  }

  public Load with(Scheduling scheduling) {
    return edited(draft -> draft.scheduling = scheduling);
  }

  public Load with(Backlog backlog) {
    return edited(draft -> draft.backlog = backlog);
  }

  public Load with(Light light) {
    return edited(draft -> draft.light = light);
  }

  /** Multiplies the topics, partitions, producers, groups and rate. */
  public Load scaled(double factor) {
    require(factor > 0 && factor <= 100, "the scale must be above 0 and at most 100");
    return Share.resize(this, count -> Math.round(count * factor));
  }

  public Load withSeed(long seed) {
    return edited(draft -> draft.seed = seed);
  }

  private Load edited(Consumer<Draft> edit) {
    Draft draft = new Draft();
    edit.accept(draft);
    return draft.toLoad();
  }

  /** A copy of this load whose parts can be replaced. */
  private final class Draft {
    Topics topics = topics();
    Keys keys = keys();
    Producers producers = producers();
    Groups groups = groups();
    long seed = seed();
    Scheduling scheduling = scheduling();
    Backlog backlog = backlog();
    @Nullable Light light = light();

    Load toLoad() {
      return new Load(
          topics,
          keys,
          producers,
          groups,
          warmUp,
          seed,
          clientProperties,
          scheduling,
          backlog,
          light);
    }
  }

  /** Names the client properties without their values, which may be secret. */
  @Override
  public String toString() {
    return "Load[%s, %s, %s, %s, warmUp=%s, seed=%d, clientProperties=%s, %s, %s, light=%s]"
        .formatted(
            topics,
            keys,
            producers,
            groups,
            warmUp,
            seed,
            clientProperties.keySet(),
            scheduling,
            backlog,
            light);
  }

  /**
   * The topics that a run creates.
   *
   * @param partitions the total over all topics
   */
  public record Topics(int count, int partitions, int replicas, Map<String, String> configs) {
    /** Leaves the replication factor to the brokers. */
    public static final int DEFAULT_REPLICAS = -1;

    public Topics {
      requireRange("topics", count, 1, 100_000);
      requireRange("partitions (the total over all topics)", partitions, count, 1_000_000);
      if (replicas != DEFAULT_REPLICAS) {
        requireRange("replicas", replicas, 1, Short.MAX_VALUE);
      }
      configs = Map.copyOf(configs);
    }

    /** With the brokers' default configs. */
    public Topics(int count, int partitions, int replicas) {
      this(count, partitions, replicas, Map.of());
    }
  }

  /**
   * How messages spread over the partitions of a topic.
   *
   * @param count distinct keys in each topic
   * @param zipfExponent 0 makes all keys equally busy
   * @param probeIntervalMs a partition that gets nothing in one such interval is sent a probe
   */
  public record Keys(int count, double zipfExponent, int probeIntervalMs) {
    public static final Keys DEFAULT = new Keys(100_000, 1, 500);

    public Keys {
      requireRange("keys", count, 1, 10_000_000);
      require(zipfExponent >= 0 && zipfExponent <= 10, "the Zipf exponent must be from 0 to 10");
      requireRange("the probe interval", probeIntervalMs, 1, 60_000);
    }
  }

  /**
   * Idempotent producers.
   *
   * @param messagesPerSecond the total over all producers, probes apart
   */
  public record Producers(
      int count,
      int messagesPerSecond,
      int minValueBytes,
      int maxValueBytes,
      String compression,
      int lingerMs) {
    /** The stock producer's own default. */
    private static final int DEFAULT_LINGER_MS = 5;

    private static final Set<String> CODECS = Set.of("none", "gzip", "snappy", "lz4", "zstd");

    public Producers {
      requireRange("producers", count, 1, 1_000_000);
      requireRange("the rate", messagesPerSecond, 1, 10_000_000);
      requireRange("the smallest value", minValueBytes, MIN_VALUE_BYTES, MAX_VALUE_BYTES);
      requireRange("the largest value", maxValueBytes, minValueBytes, MAX_VALUE_BYTES);
      requireRange("the linger", lingerMs, 0, 60_000);
      require(
          CODECS.contains(compression),
          "compression must be none, gzip, snappy, lz4 or zstd, not " + compression);
    }

    /** With values of 200 to 1,000 bytes, uncompressed. */
    public static Producers usual(int count, int messagesPerSecond) {
      return new Producers(count, messagesPerSecond, 200, 1_000, "none", DEFAULT_LINGER_MS);
    }
  }

  /**
   * Consumer groups.
   *
   * @param count groups that keep up; between them they read every topic
   * @param lagging further groups, of one member, that read every topic but stay far behind until
   *     the load stops
   */
  public record Groups(
      int count,
      int members,
      int lagging,
      Protocol protocol,
      CommitStyle commitStyle,
      int commitIntervalMs) {
    public Groups {
      requireRange("groups", count, 1, 1_000_000);
      requireRange("members", members, 1, 1_000);
      requireRange("lagging groups", lagging, 0, 1_000);
      requireRange("the commit interval", commitIntervalMs, 1, 60_000);
    }
  }

  /** The group protocol. Mixed alternates from group to group. */
  public enum Protocol {
    CLASSIC,
    CONSUMER,
    MIXED
  }

  /**
   * How members commit. Mixed gives each style to an equal share of the groups. Auto is for light
   * clients only.
   */
  public enum CommitStyle {
    SYNC,
    ASYNC,
    AUTO,
    MIXED
  }

  static void requireRange(String name, int value, int min, int max) {
    require(
        value >= min && value <= max,
        "%s must be from %d to %d, not %d".formatted(name, min, max, value));
  }

  public static void require(boolean holds, String message) {
    if (!holds) {
      throw new IllegalArgumentException(message);
    }
  }
}
