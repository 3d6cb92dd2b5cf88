package dev.baton.bench.load;

import static dev.baton.bench.load.Load.Topics.DEFAULT_REPLICAS;

import dev.baton.bench.load.Load.CommitStyle;
import dev.baton.bench.load.Load.Groups;
import dev.baton.bench.load.Load.Keys;
import dev.baton.bench.load.Load.Producers;
import dev.baton.bench.load.Load.Protocol;
import dev.baton.bench.load.Load.Topics;
import java.time.Duration;
import java.util.Map;

/** The loads that have names. */
public enum Preset {
  /** Suits two cores, and has a little of everything: both protocols and a lagging group. */
  SMALL,
  /** The reference load. Its clients need about ten cores. */
  DEPOT,
  /** A big company's numbers of partitions, producers and groups, at one machine's rate. */
  COUNTS,
  /** The same, with 200 of the producers on 1,000 partitions each. */
  COUNTS_WIDE,
  /** The same numbers at their real rate, for many machines. */
  NORTHWIND,
  /** One wide topic, all of which every producer writes to. Scaling adds such topics. */
  FAN_IN,
  /** One topic that thousands of groups read. Scaling adds such topics. */
  FAN_OUT;

  public Load load() {
    return switch (this) {
      case SMALL ->
          stock(
              new Topics(4, 48, DEFAULT_REPLICAS),
              Producers.usual(8, 500),
              new Groups(4, 2, 1, Protocol.MIXED, CommitStyle.MIXED, 1_000),
              Duration.ofSeconds(3));
      case DEPOT ->
          stock(
              new Topics(30, 1_200, DEFAULT_REPLICAS),
              Producers.usual(300, 20_000),
              new Groups(30, 2, 0, Protocol.CLASSIC, CommitStyle.MIXED, 1_000),
              Duration.ofSeconds(30));
      case COUNTS -> crowd(100_000, 5, 0);
      case COUNTS_WIDE -> crowd(100_000, 5, 200);
      case NORTHWIND -> crowd(1_500_000, 10, 0);
      case FAN_IN ->
          light(
              new Topics(1, 240, DEFAULT_REPLICAS),
              Producers.usual(2_000, 10_000),
              1,
              12,
              new Light(1, 2_000, 240, 0, 0, 0, 0, 0, 0, 0, 0, 0));
      case FAN_OUT ->
          light(
              new Topics(1, 3, DEFAULT_REPLICAS), Producers.usual(10, 10), 2_000, 1, Light.DEFAULT);
    };
  }

  private static Load stock(Topics topics, Producers producers, Groups groups, Duration warmUp) {
    return new Load(
        topics,
        Keys.DEFAULT,
        producers,
        groups,
        warmUp,
        1,
        Map.of(),
        Scheduling.NONE,
        Backlog.NONE,
        null);
  }

  private static Load crowd(int messagesPerSecond, int maxPartitions, int wideProducers) {
    return light(
        new Topics(8_000, 24_000, DEFAULT_REPLICAS),
        Producers.usual(40_000, messagesPerSecond),
        8_100,
        2,
        new Light(maxPartitions, wideProducers, 1_000, 0, 0, 20, 10, 900, 0, 0, 0, 0));
  }

  private static Load light(
      Topics topics, Producers producers, int groups, int members, Light light) {
    return new Load(
        topics,
        new Keys(Keys.DEFAULT.count(), Keys.DEFAULT.zipfExponent(), 1_000),
        producers,
        new Groups(groups, members, 0, Protocol.MIXED, CommitStyle.MIXED, 1_000),
        Duration.ofSeconds(30),
        1,
        Map.of(),
        Scheduling.NONE,
        Backlog.NONE,
        light);
  }
}
