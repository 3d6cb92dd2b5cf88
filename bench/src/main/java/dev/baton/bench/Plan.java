package dev.baton.bench;

import dev.baton.bench.Load.CommitStyle;
import dev.baton.bench.Load.Protocol;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.KeyedTraffic;
import dev.baton.bench.client.Probes;
import dev.baton.bench.client.Schedule;
import dev.baton.bench.client.Topic;
import dev.baton.bench.client.Zipf;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.GroupProtocol;

/**
 * Turns a load's numbers into names, and says who writes and who reads each topic.
 *
 * @param run starts the name of every topic and group
 */
record Plan(String run, Load load) {
  static Plan fresh(Load load) {
    return new Plan("bench-%010x".formatted(ThreadLocalRandom.current().nextLong(1L << 40)), load);
  }

  List<String> topicNames() {
    return IntStream.range(0, load.topics().count()).mapToObj(n -> run + "-t" + n).toList();
  }

  /** One for each producer, and a last one for the producer that probes. */
  List<Schedule> schedules(List<Topic> topics) {
    Load.Producers producers = load.producers();
    Zipf keys = new Zipf(load.keys().count(), load.keys().zipfExponent());
    SplittableRandom random = new SplittableRandom(load.seed());
    List<Schedule> schedules = new ArrayList<>();
    for (int n = 0; n < producers.count(); n++) {
      schedules.add(
          new KeyedTraffic(
              share(topics, n, producers.count()),
              keys,
              (double) producers.messagesPerSecond() / producers.count(),
              producers.minValueBytes(),
              producers.maxValueBytes(),
              random.split()));
    }
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(load.keys().probeIntervalMs());
    schedules.add(new Probes(Topic.partitionsOf(topics), intervalNanos, producers.minValueBytes()));
    return schedules;
  }

  /** Where both are mixed, any four groups in a row have every pair of protocol and style. */
  List<Group> groups(List<Topic> topics) {
    Load.Groups spec = load.groups();
    List<Group> groups = new ArrayList<>();
    for (int n = 0; n < spec.count() + spec.lagging(); n++) {
      boolean lagging = n >= spec.count();
      boolean classic =
          spec.protocol() == Protocol.MIXED ? n % 2 == 0 : spec.protocol() == Protocol.CLASSIC;
      boolean async =
          spec.commitStyle() == CommitStyle.MIXED
              ? n % 4 == 1 || n % 4 == 2
              : spec.commitStyle() == CommitStyle.ASYNC;
      groups.add(
          new Group(
              lagging ? run + "-lagging" + (n - spec.count()) : run + "-g" + n,
              lagging ? topics : share(topics, n, spec.count()),
              lagging ? 1 : spec.members(),
              classic ? GroupProtocol.CLASSIC : GroupProtocol.CONSUMER,
              async,
              TimeUnit.MILLISECONDS.toNanos(spec.commitIntervalMs()),
              lagging));
    }
    return groups;
  }

  /** Deals out the topics so that every topic has a client, and every client a topic. */
  private static List<Topic> share(List<Topic> topics, int client, int clients) {
    int hands = Math.min(clients, topics.size());
    return IntStream.iterate(client % hands, n -> n < topics.size(), n -> n + hands)
        .mapToObj(topics::get)
        .toList();
  }
}
