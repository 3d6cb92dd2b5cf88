package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.comparison.Comparison;
import dev.baton.cli.comparison.Manual;
import dev.baton.cli.comparison.Target;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Baton answers as Kafka does, but for what docs/kafka-compatibility.md lists. */
class KafkaComparisonIT {
  private static final int FIRST_SEED = Integer.getInteger("baton.compare.seed", 1);
  private static final int SEEDS = Integer.getInteger("baton.compare.seeds", 8);
  private static final int STEPS = Integer.getInteger("baton.compare.steps", 250);

  /** From here on, a run is all but sure to meet each documented difference. */
  private static final int THOROUGH_STEPS = 40_000;

  /** Without these, Kafka's answers would depend on its timers. */
  private static final List<String> KAFKA_CONFIGS =
      List.of(
          "group.initial.rebalance.delay.ms=0",
          "group.consumer.assignment.interval.ms=0",
          "group.consumer.assignor.offload.enable=false",
          "group.consumer.session.timeout.ms=1000000",
          "group.consumer.max.session.timeout.ms=1000000",
          "controller.quorum.append.linger.ms=0",
          "offsets.topic.num.partitions=1",
          "transaction.state.log.num.partitions=1",
          "transaction.state.log.replication.factor=1",
          "transaction.state.log.min.isr=1");

  @RegisterExtension final TestRealm realm = new TestRealm();

  @TempDir Path kafkaDir;

  @Test
  void differsFromKafkaOnlyAsDocumented() throws Exception {
    Comparison comparison = compare(false);
    if (isThorough()) {
      assertThat(comparison.unseen()).as("documented differences that are gone").isEmpty();
    }
  }

  @Test
  @EnabledIf("isThorough")
  void doesSoWithAclsOnToo() throws Exception {
    compare(true);
  }

  static boolean isThorough() {
    return SEEDS * STEPS >= THOROUGH_STEPS;
  }

  private Comparison compare(boolean secured) throws Exception {
    int port = TestPorts.nextBlock();
    var up = new ArrayList<Object>(List.of(KafkaTools.SCRIPT, "up", kafkaDir, "--brokers", 1));
    up.addAll(List.of("--port", port, "--heap", "512m"));
    KAFKA_CONFIGS.forEach(config -> up.addAll(List.of("--set", config)));
    if (secured) {
      up.addAll(
          List.of(
              "--set",
              "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer"));
      up.addAll(List.of("--set", "super.users=User:ANONYMOUS"));
    }
    try (Program kafka = Program.start(up.toArray())) {
      realm.up("one", 1);
      String address = realm.bootstrap("one");
      var baton =
          secured
              ? new Target(address, Logins.SUPER_USER, Logins.require(realm))
              : new Target(address);
      var comparison = new Comparison(baton, new Target(kafka.awaitSuccess().strip()));
      comparison.run(FIRST_SEED, SEEDS, STEPS);
      System.out.println("Compared " + comparison.compared() + " answers with Kafka's");

      assertThat(comparison.advertised()).as("the table of APIs").isEqualTo(Manual.versions());
      assertThat(comparison.undocumented()).as("undocumented differences").isEmpty();
      assertThat(comparison.versionsNeverSent()).as("versions never sent").isEmpty();
      return comparison;
    } finally {
      Program.run(KafkaTools.SCRIPT, "down", kafkaDir);
    }
  }
}
