package dev.baton.cli.endtoend;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A client that shares no code with Java's goes through a move, knowing only the old cluster. */
class KcatIT {
  private static final String TOPIC = "parcels";
  private static final int PARTITIONS = 6;

  /** kcat reads its input in blocks, so short lines would reach it in rare bursts. */
  private static final String PADDING = "x".repeat(500);

  private static final String TRANSPORT = "Local: Broker transport failure";

  /** An old node sends librdkafka 2.0 on by closing its connection, which kcat calls an error. */
  private static final String SHED = ".*" + TRANSPORT + ".*: Disconnected.*";

  @RegisterExtension final TestRealm realm = new TestRealm();

  private final AtomicBoolean producing = new AtomicBoolean(true);

  private record Delivery(int partition, long offset, int number) {
    static Delivery parse(String line) {
      String[] words = line.split(" ", -1);
      return new Delivery(
          Integer.parseInt(words[0]), Long.parseLong(words[1]), Integer.parseInt(words[2]));
    }
  }

  @Test
  void producesAndConsumesInAGroupThroughAMove() throws Exception {
    realm.up("old", 3, "--store", "segments");
    realm.up("new", 3, "--store", "packs", "--link", "old");
    String old = realm.bootstrap("old");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", old))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 3))).all().get();
    }

    try (Program consumer = consume(old);
        Program producer = produce(old)) {
      FutureTask<Integer> sent = new FutureTask<>(() -> feed(producer));
      Thread.ofVirtual().start(sent);
      awaitMore(consumer);

      realm.baton("move", "start", "--from", "old", "--to", "new");
      realm.baton("move", "wait", "--phase", "released", "--timeout", "2m");
      awaitMore(consumer);
      realm.baton("retire", "old", "--wait", "--timeout", "2m");
      assertThat(complaints(producer, consumer)).allMatch(line -> line.matches(SHED));

      realm.local("down", "--cluster", "old");
      awaitMore(consumer);

      producing.set(false);
      int count = sent.get();
      producer.awaitSuccess();
      Program.await("all is read", () -> consumer.out().lines().count() >= count);
      assertThat(complaints(producer, consumer)).allMatch(line -> line.contains(TRANSPORT));
      assertThat(consumer.err()).as("rebalances").containsOnlyOnce("rebalanced");
      Program.signal(consumer.process().pid(), "TERM");
      assertOnceAndInOrder(consumer.awaitSuccess().lines().map(Delivery::parse).toList(), count);
    }

    try (Program successor = consume(realm.bootstrap("new"), "-e")) {
      assertThat(successor.awaitSuccess()).as("what the group had not committed").isEmpty();
    }
  }

  private static void assertOnceAndInOrder(List<Delivery> deliveries, int count) {
    assertThat(deliveries.stream().map(Delivery::number).sorted())
        .isEqualTo(IntStream.range(0, count).boxed().toList());
    Map<Integer, List<Delivery>> partitions =
        deliveries.stream().collect(groupingBy(Delivery::partition));
    assertThat(partitions).hasSize(PARTITIONS);
    for (List<Delivery> partition : partitions.values()) {
      assertThat(partition).map(Delivery::number).isSorted();
      assertThat(partition)
          .map(Delivery::offset)
          .isEqualTo(LongStream.range(0, partition.size()).boxed().toList());
    }
  }

  private static List<String> complaints(Program producer, Program consumer) throws Exception {
    return (producer.err() + consumer.err())
        .lines()
        .filter(line -> line.contains("ERROR") || line.contains("Delivery failed"))
        .toList();
  }

  /** Sends messages whose keys count up from zero, and returns how many. */
  private int feed(Program producer) throws Exception {
    int count = 0;
    try (var in = producer.in()) {
      for (; producing.get(); Thread.sleep(2)) {
        in.append(count++ + ":" + PADDING + "\n").flush();
      }
    }
    return count;
  }

  private static void awaitMore(Program consumer) throws Exception {
    long goal = consumer.out().lines().count() + 500;
    Program.await(
        "kcat reads on",
        () -> {
          assertThat(consumer.process().isAlive()).as(consumer.err()).isTrue();
          return consumer.out().lines().count() >= goal;
        });
  }

  private static Program produce(String brokers) throws Exception {
    return Program.start(
        "kcat", "-b", brokers, "-P", "-t", TOPIC, "-K:", "-X", "enable.idempotence=true");
  }

  private static Program consume(String brokers, String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of("kcat", "-b", brokers, "-G", "sorters", "-u"));
    command.addAll(List.of("-X", "auto.offset.reset=earliest", "-f", "%p %o %k\\n"));
    command.addAll(List.of(options));
    command.add(TOPIC);
    return Program.start(command.toArray());
  }
}
