package dev.baton.bench.load;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.KeyedTraffic;
import dev.baton.bench.client.Probes;
import dev.baton.bench.client.Schedule;
import dev.baton.bench.client.Topic;
import dev.baton.bench.client.Zipf;
import dev.baton.bench.light.CrowdPlan;
import dev.baton.bench.light.CrowdPlan.Commit;
import dev.baton.bench.light.CrowdPlan.GroupPlan;
import dev.baton.bench.light.CrowdPlan.Habit;
import dev.baton.bench.load.Load.CommitStyle;
import dev.baton.bench.load.Load.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.jspecify.annotations.Nullable;

/**
 * Turns a load's numbers into names, and says who writes and who reads each topic. Its methods take
 * the topics in the order of {@link #partitionsByTopic}.
 *
 * @param run starts the name of every topic and group
 * @param witnessed whether a stock producer and consumer run beside any light clients
 */
public record Plan(String run, Load load, boolean witnessed) {
  /** Stock clients cost a worker as much as 5,000 light messages a second, so most have none. */
  private static final int WORKERS_A_WITNESS = 5;

  /** Among light clients, one stock producer and one stock group share so many of their topics. */
  private static final int WITNESSED_TOPICS = 8;

  /** Fewer are witnessed if they are busy: a stock consumer costs a light one many times over. */
  private static final long WITNESSED_MESSAGES_A_SECOND = 100;

  private static final int MAX_WITNESS_MESSAGES_A_SECOND = 20;

  public static Plan fresh(Load load) {
    return new Plan(
        "bench-%010x".formatted(ThreadLocalRandom.current().nextLong(1L << 40)), load, true);
  }

  /** For one share of the whole load. */
  public static Plan of(String run, Load whole, Share share) {
    return new Plan(
        share.count() == 1 ? run : run + "-p" + (share.index() + 1),
        share.of(whole),
        share.index() % WORKERS_A_WITNESS == 0);
  }

  /** The live topics, with the partitions spread evenly over them, and then the backlog's. */
  public Map<String, Integer> partitionsByTopic() {
    Map<String, Integer> sizes = new LinkedHashMap<>();
    int count = load.topics().count();
    int partitions = load.topics().partitions();
    for (int n = 0; n < count; n++) {
      sizes.put(run + "-t" + n, partitions / count + (n < partitions % count ? 1 : 0));
    }
    if (load.backlog().bytes() > 0) {
      sizes.put(run + "-backlog", load.backlog().partitions());
    }
    return sizes;
  }

  /** One for each stock producer. Without light clients, the last is the one that probes. */
  public List<Schedule> schedules(List<Topic> topics) {
    Zipf keys = keys();
    SplittableRandom random = new SplittableRandom(load.seed());
    if (load.light() != null) {
      return witnessed
          ? List.of(traffic(witnessed(topics), keys, witnessRate(), random.split()))
          : List.of();
    }
    int count = load.producers().count();
    double rate = (double) load.producers().messagesPerSecond() / count;
    List<Schedule> schedules = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      schedules.add(traffic(share(live(topics), n, count), keys, rate, random.split()));
    }
    schedules.add(probes(topics));
    return schedules;
  }

  /** The stock groups. Where both are mixed, any four in a row have every protocol and style. */
  public List<Group> groups(List<Topic> topics) {
    Load.Groups spec = load.groups();
    List<Group> groups = new ArrayList<>();
    if (load.light() == null) {
      for (int n = 0; n < spec.count(); n++) {
        groups.add(group("g" + n, n, share(live(topics), n, spec.count()), spec.members(), false));
      }
    } else if (witnessed) {
      // The seed differs from part to part, so between them the witnesses have every kind.
      int kind = Math.floorMod(load.seed(), 4);
      groups.add(group("witness", kind, witnessed(topics), 1, false));
    }
    for (int n = 0; n < spec.lagging(); n++) {
      groups.add(group("lagging" + n, spec.count() + n, live(topics), 1, true));
    }
    return groups;
  }

  public @Nullable Group backlogGroup(List<Topic> topics) {
    return load.backlog().bytes() == 0
        ? null
        : group("slow", 0, List.of(topics.getLast()), 1, true);
  }

  public List<Group> rewindingGroups(List<Topic> topics) {
    int count = load.light() == null ? 0 : load.light().rewindingGroups();
    int kind = Math.floorMod(load.seed(), 2);
    return IntStream.range(0, count)
        .mapToObj(n -> group("rewinding" + n, kind + n, share(live(topics), n, count), 1, true))
        .toList();
  }

  public @Nullable CrowdPlan crowd(List<Topic> topics) {
    Light light = load.light();
    if (light == null) {
      return null;
    }
    SplittableRandom random = new SplittableRandom(~load.seed());
    Load.Producers producers = load.producers();
    return new CrowdPlan(
        lightProducers(light, Topic.partitionsOf(live(topics)), random),
        light.pastProducers(),
        light.newcomers(),
        traffic(
            live(topics), keys(), producers.messagesPerSecond() - witnessRate(), random.split()),
        probes(topics),
        producers.compression(),
        producers.lingerMs(),
        light.pipeline(),
        lightGroups(light, live(topics)),
        random.nextLong());
  }

  /** Each takes a run of neighbouring partitions, from starts that are spread evenly. */
  private List<List<PartitionLedger>> lightProducers(
      Light light, List<PartitionLedger> partitions, RandomGenerator random) {
    int count = load.producers().count();
    List<List<PartitionLedger>> producers = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      int wanted =
          n < light.wideProducers()
              ? light.widePartitions()
              : random.nextInt(1, light.maxPartitions() + 1);
      int first = (int) ((long) n * partitions.size() / count);
      producers.add(
          IntStream.range(first, first + Math.min(wanted, partitions.size()))
              .mapToObj(index -> partitions.get(index % partitions.size()))
              .toList());
    }
    return producers;
  }

  private List<GroupPlan> lightGroups(Light light, List<Topic> topics) {
    Load.Groups spec = load.groups();
    List<GroupPlan> plans = new ArrayList<>();
    for (int n = 0; n < spec.count(); n++) {
      Group group = group("g" + n, n, share(topics, n, spec.count()), spec.members(), false);
      plans.add(lightGroup(light, group, n, Habit.STEADY));
    }
    for (int n = 0; n < light.churningGroups(); n++) {
      List<Topic> one = List.of(topics.get(n % topics.size()));
      Group group = group("churning" + n, n, one, spec.members(), true);
      plans.add(lightGroup(light, group, n, Habit.CHURNING));
    }
    for (int n = 0; n < light.dormantGroups(); n++) {
      List<Topic> one = List.of(topics.reversed().get(n % topics.size()));
      plans.add(lightGroup(light, group("dormant" + n, n, one, 1, true), n, Habit.DORMANT));
    }
    return plans;
  }

  private GroupPlan lightGroup(Light light, Group group, int n, Habit habit) {
    // A stride that is prime to 100 spreads each kind over all protocols and styles.
    int percentile = n % 100 * 37 % 100;
    Commit commit =
        switch (load.groups().commitStyle()) {
          case SYNC -> Commit.SYNC;
          case ASYNC -> Commit.ASYNC;
          case AUTO -> Commit.AUTO;
          case MIXED -> List.of(Commit.SYNC, Commit.ASYNC, Commit.AUTO).get(n % 3);
        };
    boolean assigned = percentile >= 100 - light.assignPercent();
    return new GroupPlan(group, assigned, percentile < light.staticPercent(), commit, habit);
  }

  private Group group(String name, int kind, List<Topic> topics, int members, boolean lagging) {
    Load.Groups spec = load.groups();
    boolean classic =
        spec.protocol() == Protocol.MIXED ? kind % 2 == 0 : spec.protocol() == Protocol.CLASSIC;
    boolean async =
        spec.commitStyle() == CommitStyle.MIXED
            ? kind % 4 == 1 || kind % 4 == 2
            : spec.commitStyle() == CommitStyle.ASYNC;
    return new Group(
        run + "-" + name,
        topics,
        members,
        classic ? GroupProtocol.CLASSIC : GroupProtocol.CONSUMER,
        async,
        TimeUnit.MILLISECONDS.toNanos(spec.commitIntervalMs()),
        lagging);
  }

  private KeyedTraffic traffic(List<Topic> topics, Zipf keys, double rate, RandomGenerator random) {
    Load.Producers producers = load.producers();
    return new KeyedTraffic(
        topics,
        keys,
        rate,
        producers.minValueBytes(),
        producers.maxValueBytes(),
        load.scheduling().delays(),
        random);
  }

  private Probes probes(List<Topic> topics) {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(load.keys().probeIntervalMs());
    return new Probes(Topic.partitionsOf(topics), intervalNanos, load.producers().minValueBytes());
  }

  private Zipf keys() {
    return new Zipf(load.keys().count(), load.keys().zipfExponent());
  }

  private double witnessRate() {
    return !witnessed
        ? 0
        : Math.min(MAX_WITNESS_MESSAGES_A_SECOND, load.producers().messagesPerSecond() / 10.0);
  }

  private List<Topic> live(List<Topic> topics) {
    return topics.subList(0, load.topics().count());
  }

  private List<Topic> witnessed(List<Topic> topics) {
    int count = load.topics().count();
    long affordable =
        Math.ceilDiv(WITNESSED_MESSAGES_A_SECOND * count, load.producers().messagesPerSecond());
    return share(live(topics), 0, Math.ceilDiv(count, Math.clamp(affordable, 1, WITNESSED_TOPICS)));
  }

  /** Deals out the topics so that every topic has a client, and every client a topic. */
  private static List<Topic> share(List<Topic> topics, int client, int clients) {
    int hands = Math.min(clients, topics.size());
    return IntStream.iterate(client % hands, n -> n < topics.size(), n -> n + hands)
        .mapToObj(topics::get)
        .toList();
  }
}
