package dev.baton.cli.endtoend;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.local.NodeListing;
import dev.baton.core.api.PartitionStatus;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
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
 * Processes of Baton, of Kafka or of both fail at each step of a cut and of the way back. The same
 * faults catch the probed partitions at whatever step those have reached.
 */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
@Execution(ExecutionMode.SAME_THREAD)
class AdoptionFaultsIT {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final List<TopicPartition> PROBED =
      IntStream.range(0, 6).mapToObj(index -> new TopicPartition("probed", index)).toList();

  /** Longer than a cut may stall, and than Baton waits for a silent leader. */
  private static final long FAULT_MS = 4_000;

  private enum Victim {
    /** The partition's leader on Baton. */
    NODE,
    /** The node that leads the catalog. */
    ENVOY,
    ALL_NODES,
    /** The partition's leader on Kafka. */
    BROKER,
    /** Kafka's active one, which is a broker too. */
    CONTROLLER
  }

  enum Fault {
    KILL_NODE("KILL", "segments", Victim.NODE),
    FREEZE_NODE("STOP", "segments", Victim.NODE),
    KILL_BROKER("KILL", "segments", Victim.BROKER),
    FREEZE_BROKER("STOP", "segments", Victim.BROKER),
    KILL_CONTROLLER("KILL", "packs", Victim.CONTROLLER),
    KILL_ENVOY("KILL", "packs", Victim.ENVOY),
    KILL_ALL_NODES("KILL", "packs", Victim.ALL_NODES),
    KILL_BOTH_LEADERS("KILL", "packs", Victim.NODE, Victim.BROKER),
    FREEZE_ENVOY_AND_CONTROLLER("STOP", "segments", Victim.ENVOY, Victim.CONTROLLER);

    private final String signal;
    private final String store;
    private final Victim first;
    private final Victim second;

    Fault(String signal, String store, Victim only) {
      this(signal, store, only, only);
    }

    Fault(String signal, String store, Victim first, Victim second) {
      this.signal = signal;
      this.store = store;
      this.first = first;
      this.second = second;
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
    kafka.setStore(fault.store);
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
              fault.second == Victim.BROKER || fault.second == Victim.CONTROLLER);
        }
      }
      realm.baton("verify");
    }
  }

  private void moveThrough(Fault fault, Step step, ControllerProxy proxy) throws Exception {
    realm.awaitHealthy();
    var nodes = new LinkedHashSet<NodeListing>();
    var brokers = new LinkedHashSet<Integer>();
    for (Victim victim : EnumSet.of(fault.first, fault.second)) {
      switch (victim) {
        case NODE -> nodes.add(realm.node(leaderOnBaton(ORDERS.toString())));
        case ENVOY -> nodes.add(realm.node(leaderOnBaton("catalog")));
        case ALL_NODES -> nodes.addAll(realm.nodes());
        case BROKER -> brokers.add(leaderOnKafka());
        case CONTROLLER -> brokers.add(activeController(proxy));
      }
    }
    String topicId = kafka.metadata(0).topics().find(ORDERS.topic()).topicId().toString();
    Future<?> strike =
        proxy.beforeNext(
            (header, body) ->
                step.isTakenBy(header) && (body.contains(ORDERS.topic()) || body.contains(topicId)),
            () -> {
              signal(nodes, brokers, fault.signal);
              return true;
            });
    if (step.goesBack()) {
      realm.baton("move", "back");
    } else {
      realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");
    }
    strike.get(Program.PATIENCE.toSeconds(), SECONDS);
    Thread.sleep(FAULT_MS);
    if (fault.signal.equals("STOP")) {
      signal(nodes, brokers, "CONT");
    } else {
      if (!nodes.isEmpty()) {
        realm.local("start", nodes.stream().map(NodeListing::id).toArray());
      }
      kafka.startStopped();
    }
    both.awaitMove();
    Program.await(
        "all have changed sides",
        () -> both.ledByBaton() == (step.goesBack() ? 0 : 1 + PROBED.size()));
  }

  private void signal(Set<NodeListing> nodes, Set<Integer> brokers, String name) throws Exception {
    for (NodeListing node : nodes) {
      Program.signal(node.pid(), name);
    }
    for (int broker : brokers) {
      kafka.signal(broker, name);
    }
  }

  private static int activeController(ControllerProxy proxy) throws Exception {
    try (Admin admin = Admin.create(Map.<String, Object>copyOf(proxy.properties()))) {
      return admin.describeMetadataQuorum().quorumInfo().get().leaderId();
    }
  }

  private int leaderOnBaton(String partition) throws Exception {
    String json = realm.baton("status", "--partitions", "--json");
    return Stream.of(new ObjectMapper().readValue(json, PartitionStatus[].class))
        .filter(it -> it.name().equals(partition))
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
