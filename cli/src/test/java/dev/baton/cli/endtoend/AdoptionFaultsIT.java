package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A process fails while partitions change sides. Each kind of victim takes its turn, so the faults
 * also hit the envoy and Kafka's active controller.
 */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
@Execution(ExecutionMode.SAME_THREAD)
class AdoptionFaultsIT {
  private static final List<TopicPartition> ORDERS = partitions("orders");
  private static final List<TopicPartition> PROBED = partitions("probed");

  /** Longer than a cut may stall, and than Baton waits for a silent leader. */
  private static final long FAULT_MS = 4_000;

  enum Fault {
    KILL_NODE,
    FREEZE_NODE,
    KILL_BROKER,
    FREEZE_BROKER;

    boolean hitsNode() {
      return this == KILL_NODE || this == FREEZE_NODE;
    }
  }

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final Random random = new Random(Long.getLong("baton.seed", 1));

  @ParameterizedTest
  @EnumSource
  void noWriteIsLostDoubledOrTakenByBothSides(Fault fault) throws Exception {
    kafka.up();
    kafka
        .admin()
        .createTopics(
            List.of(
                new NewTopic("orders", ORDERS.size(), (short) 3),
                new NewTopic("probed", PROBED.size(), (short) 3)))
        .all()
        .get();
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), ORDERS);
        var reader = new CountingReader(kafka.bootstrap(), ORDERS);
        var probe = new WriterProbe(PROBED, kafka.bootstrap(), realm.bootstrap("new"))) {
      for (int victim = 0; victim < 3; victim++) {
        moveThrough(
            fault, victim, writer, "move", "start", "--from", "kafka", "--to", "new", "--hold");
        moveThrough(fault, victim, writer, "move", "back");
      }
      both.move("start", "--from", "kafka", "--to", "new");
      long end = writer.stop();
      reader.await(end);
      probe.stop();
      both.assertEqualLogs(ORDERS, end);
      for (TopicPartition partition : PROBED) {
        probe.check(
            partition, both.fetchFromLeader(partition, 0, probe.end(partition)), !fault.hitsNode());
      }
    }
    realm.baton("verify");
  }

  private void moveThrough(Fault fault, int victim, CountingWriter writer, Object... command)
      throws Exception {
    realm.awaitHealthy();
    boolean kills = fault == Fault.KILL_NODE || fault == Fault.KILL_BROKER;
    var node = realm.nodes().get(victim);
    long before = both.ledByBaton();
    int changes = 1 + random.nextInt(3);
    var order = new FutureTask<>(() -> realm.baton(command));
    Thread.ofPlatform().start(order);
    long deadline = System.nanoTime() + Program.PATIENCE.toNanos();
    while (Math.abs(both.ledByBaton() - before) < changes) {
      assertThat(order.isDone() ? order.get() : "").isNotNull();
      assertThat(System.nanoTime()).as("a partition changes sides in time").isLessThan(deadline);
    }
    if (fault.hitsNode()) {
      Program.signal(node.pid(), kills ? "KILL" : "STOP");
    } else {
      kafka.signal(victim, kills ? "KILL" : "STOP");
    }
    Thread.sleep(FAULT_MS);
    switch (fault) {
      case KILL_NODE -> realm.local("start", node.id());
      case KILL_BROKER -> kafka.startStopped();
      case FREEZE_NODE -> Program.signal(node.pid(), "CONT");
      case FREEZE_BROKER -> kafka.signal(victim, "CONT");
    }
    both.awaitMove();
    writer.awaitProgress();
    Program.await(
        "all have changed sides",
        () -> both.ledByBaton() == ORDERS.size() + PROBED.size() - before);
    System.out.printf(
        "Worst wait, %s %d in %s: %d ms%n",
        fault, victim, command[1], writer.takeWorstWait().toMillis());
  }

  private static List<TopicPartition> partitions(String topic) {
    return IntStream.range(0, 8).mapToObj(index -> new TopicPartition(topic, index)).toList();
  }
}
