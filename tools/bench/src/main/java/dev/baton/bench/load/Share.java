package dev.baton.bench.load;

import static dev.baton.bench.load.Load.require;
import static dev.baton.bench.load.Load.requireRange;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * One of several equal parts of a load. Each has topics of its own, with all their producers and
 * groups, so one process can check it whole.
 *
 * @param index from 0
 */
public record Share(int index, int count) {
  public static final Share WHOLE = new Share(0, 1);

  /** Under half of 20,000 open files, as clients are connected to both clusters during a move. */
  private static final int CONNECTIONS_A_PROCESS = 9_000;

  /**
   * What one thread sends and reads back with room to spare. A busier one wastes less on waking.
   */
  private static final int MESSAGES_A_SECOND_A_PROCESS = 15_000;

  /** How many brokers a client with many partitions is assumed to meet in one cluster. */
  private static final int BROKERS = 100;

  public Share {
    requireRange("the number of parts", count, 1, 100_000);
    requireRange("the part", index + 1, 1, count);
  }

  @Override
  public String toString() {
    return "process %d of %d".formatted(index + 1, count);
  }

  /** Splits this share among as many processes as it needs. */
  public List<Share> amongProcesses(Load load) {
    Light light = load.light();
    int processes = light == null ? 1 : light.workers();
    if (light != null && processes == 0) {
      long needed = Math.ceilDiv(processesFor(load, light), count);
      processes = Math.clamp(needed, 1, Math.max(1, divisibleInto(load) / count));
    }
    int each = processes;
    return IntStream.range(0, each)
        .mapToObj(n -> new Share(index * each + n, count * each))
        .toList();
  }

  public void requireFits(Load load) {
    require(
        count <= divisibleInto(load),
        "%d processes need at least as many topics, producers, groups and messages a second"
            .formatted(count));
  }

  public Load of(Load load) {
    requireFits(load);
    Backlog backlog = load.backlog();
    return resize(load, this::of)
        .with(new Backlog(of(backlog.bytes()), Math.max(1, (int) of(backlog.partitions()))))
        .withSeed(load.seed() + index);
  }

  /** The same load with every count changed, and each that must be positive kept so. */
  static Load resize(Load load, LongUnaryOperator change) {
    IntUnaryOperator any = total -> Math.clamp(change.applyAsLong(total), 0, Integer.MAX_VALUE);
    IntUnaryOperator some = total -> Math.max(1, any.applyAsInt(total));
    Load.Topics topics = load.topics();
    Load.Producers producers = load.producers();
    Load.Groups groups = load.groups();
    int topicCount = some.applyAsInt(topics.count());
    Load resized =
        load.with(
                new Load.Topics(
                    topicCount,
                    topicCount * (topics.partitions() / topics.count())
                        + any.applyAsInt(topics.partitions() % topics.count()),
                    topics.replicas(),
                    topics.configs()))
            .with(
                new Load.Producers(
                    some.applyAsInt(producers.count()),
                    some.applyAsInt(producers.messagesPerSecond()),
                    producers.minValueBytes(),
                    producers.maxValueBytes(),
                    producers.compression(),
                    producers.lingerMs()))
            .with(
                new Load.Groups(
                    some.applyAsInt(groups.count()),
                    groups.members(),
                    any.applyAsInt(groups.lagging()),
                    groups.protocol(),
                    groups.commitStyle(),
                    groups.commitIntervalMs()));
    Light light = load.light();
    if (light == null) {
      return resized;
    }
    return resized.with(
        new Light(
            light.maxPartitions(),
            any.applyAsInt(light.wideProducers()),
            light.widePartitions(),
            any.applyAsInt(light.pastProducers()),
            light.newcomers() == 0 ? 0 : some.applyAsInt(light.newcomers()),
            light.staticPercent(),
            light.assignPercent(),
            any.applyAsInt(light.dormantGroups()),
            any.applyAsInt(light.churningGroups()),
            any.applyAsInt(light.rewindingGroups()),
            light.pipeline(),
            light.workers()));
  }

  private long of(long total) {
    return total / count + (index < total % count ? 1 : 0);
  }

  private static int divisibleInto(Load load) {
    return Math.min(
        Math.min(load.topics().count(), load.groups().count()),
        Math.min(load.producers().count(), load.producers().messagesPerSecond()));
  }

  private static long processesFor(Load load, Light light) {
    Load.Groups groups = load.groups();
    long partitionsAGroup =
        Math.ceilDiv(load.topics().partitions(), Math.min(groups.count(), load.topics().count()));
    long connectionsAGroup =
        Math.min(partitionsAGroup, (long) groups.members() * BROKERS) + 2L * groups.members();
    long connections =
        load.producers().count() * Math.min(light.maxPartitions() + 1L, 2 * BROKERS) / 2
            + (long) light.wideProducers() * Math.min(light.widePartitions(), BROKERS)
            + (groups.count() + light.churningGroups()) * connectionsAGroup;
    return Math.max(
        Math.ceilDiv(connections, CONNECTIONS_A_PROCESS),
        Math.ceilDiv(load.producers().messagesPerSecond(), MESSAGES_A_SECOND_A_PROCESS));
  }
}
