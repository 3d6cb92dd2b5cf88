package dev.baton.cli.endtoend;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.core.api.PartitionStatus;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A partition's leader on Baton, or on Kafka, fails at each step of a cut and of the way back. The
 * same faults catch the probed partitions at whatever step those have reached.
 */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
@Execution(ExecutionMode.SAME_THREAD)
class AdoptionFaultsIT {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final List<TopicPartition> PROBED =
      IntStream.range(0, 6).mapToObj(index -> new TopicPartition("probed", index)).toList();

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

    String signal() {
      return this == KILL_NODE || this == KILL_BROKER ? "KILL" : "STOP";
    }
  }

  /** A request to Kafka's controller. It takes effect just after the fault. */
  private enum Step {
    JOIN_ISR(ApiKeys.ALTER_PARTITION),
    ELECT(ApiKeys.ELECT_LEADERS),
    LOCK(ApiKeys.ALTER_PARTITION),
    UNLOCK(ApiKeys.ALTER_PARTITION),
    REASSIGN_TO_KAFKA(ApiKeys.ALTER_PARTITION_REASSIGNMENTS);

    private final ApiKeys api;

    Step(ApiKeys api) {
      this.api = api;
    }

    boolean isTakenBy(RequestHeader request) {
      return request.apiKey() == api
          && request.clientId().startsWith("baton-") == (this != JOIN_ISR);
    }

    boolean goesBack() {
      return this == UNLOCK || this == REASSIGN_TO_KAFKA;
    }
  }

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);

  @ParameterizedTest
  @EnumSource
  void noWriteIsLostDoubledOrTakenByBothSides(Fault fault) throws Exception {
    kafka.up();
    try (var proxy = new ControllerProxy(kafka, -1)) {
      kafka.restartWith(proxy::settings);
      kafka
          .admin()
          .createTopics(
              List.of(
                  new NewTopic("orders", 1, (short) 3),
                  new NewTopic("probed", PROBED.size(), (short) 3)))
          .all()
          .get();
      kafka.adoptBy(realm, 3, proxy.properties());
      try (var writer = new CountingWriter(kafka.bootstrap(), List.of(ORDERS));
          var reader = new CountingReader(kafka.bootstrap(), List.of(ORDERS));
          var probe = new WriterProbe(PROBED, kafka.bootstrap(), realm.bootstrap("new"))) {
        for (Step step :
            List.of(Step.JOIN_ISR, Step.UNLOCK, Step.ELECT, Step.REASSIGN_TO_KAFKA, Step.LOCK)) {
          moveThrough(fault, step, proxy);
          writer.awaitProgress();
          System.out.printf(
              "Worst wait, %s at %s: %d ms%n", fault, step, writer.takeWorstWait().toMillis());
        }
        long end = writer.stop();
        reader.await(end);
        probe.stop();
        both.assertEqualLogs(List.of(ORDERS), end);
        for (TopicPartition partition : PROBED) {
          probe.check(
              partition,
              both.fetchFromLeader(partition, 0, probe.end(partition)),
              !fault.hitsNode());
        }
      }
      realm.baton("verify");
    }
  }

  private void moveThrough(Fault fault, Step step, ControllerProxy proxy) throws Exception {
    realm.awaitHealthy();
    var node = realm.node(leaderOnBaton());
    int broker = leaderOnKafka();
    String topicId = kafka.metadata(0).topics().find(ORDERS.topic()).topicId().toString();
    Future<?> strike =
        proxy.beforeNext(
            (header, body) ->
                step.isTakenBy(header) && (body.contains(ORDERS.topic()) || body.contains(topicId)),
            () -> {
              if (fault.hitsNode()) {
                Program.signal(node.pid(), fault.signal());
              } else {
                kafka.signal(broker, fault.signal());
              }
              return true;
            });
    if (step.goesBack()) {
      realm.baton("move", "back");
    } else {
      realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");
    }
    strike.get(Program.PATIENCE.toSeconds(), SECONDS);
    Thread.sleep(FAULT_MS);
    switch (fault) {
      case KILL_NODE -> realm.local("start", node.id());
      case KILL_BROKER -> kafka.startStopped();
      case FREEZE_NODE -> Program.signal(node.pid(), "CONT");
      case FREEZE_BROKER -> kafka.signal(broker, "CONT");
    }
    both.awaitMove();
    Program.await(
        "all have changed sides",
        () -> both.ledByBaton() == (step.goesBack() ? 0 : 1 + PROBED.size()));
  }

  private int leaderOnBaton() throws Exception {
    String json = realm.baton("status", "--partitions", "--json");
    return Stream.of(new ObjectMapper().readValue(json, PartitionStatus[].class))
        .filter(it -> it.name().equals(ORDERS.toString()))
        .findAny()
        .orElseThrow()
        .leader();
  }

  /** The broker that leads, or that will once the partition is back. */
  private int leaderOnKafka() throws Exception {
    var partition = kafka.partition(0, ORDERS);
    return Stream.concat(Stream.of(partition.leaderId()), partition.replicaNodes().stream())
        .filter(TestKafka.BROKERS::contains)
        .findFirst()
        .orElseThrow();
  }
}
