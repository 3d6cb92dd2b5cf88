package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.RealmFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code baton check-kafka} on real brokers. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
class CheckKafkaIT {
  static final String UNCLEAN = "unclean.leader.election.enable";
  private static final String EVERYONE = "allow.everyone.if.no.acl.found";

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);

  @Test
  void allRefusalsComeAtOnceAndTheirRemediesLeadToAnAdoption() throws Exception {
    kafka.up(
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
        "super.users=User:ANONYMOUS",
        EVERYONE + "=true",
        UNCLEAN + "=true",
        "group.min.session.timeout.ms=1000",
        "offsets.topic.num.partitions=2");
    var configs = Map.of(UNCLEAN, "true", "min.insync.replicas", "4");
    kafka
        .admin()
        .createTopics(List.of(new NewTopic("t", 1, (short) 3).configs(configs)))
        .all()
        .get();
    List<String> ofBrokers =
        List.of(
            "super.users", EVERYONE, "timeout.ms=1000", "topic t: it has " + UNCLEAN, "min.insync");

    Path lacksControllers =
        Files.writeString(kafka.dir().resolve("first"), "bootstrap.servers=" + kafka.bootstrap());
    assertThat(refusal(lacksControllers))
        .contains(ofBrokers)
        .contains("no bootstrap.controllers", "which need its metadata log");
    assertThat(refusal(kafka.propertiesFile(Map.of()), "--config", nodeWithId(1), "--nodes", 2))
        .contains(ofBrokers)
        .contains("controller 0 has " + UNCLEAN, "a node 1 too", "at least 3", "enforces ACLs");
    assertThat(kafka.metadata(0).brokers()).hasSize(3);

    deleteConfigs("t", configs.keySet().stream());
    kafka.restartWith(
        _ ->
            "%s=false\n%s=false\ngroup.min.session.timeout.ms=6000\n".formatted(EVERYONE, UNCLEAN));
    var file = Map.of("super.users", "User:ANONYMOUS", EVERYONE, "false");
    assertThat(Program.run(Program.BATON, "check-kafka", kafka.propertiesFile(file)))
        .contains("listener.plaintext.anonymous=acls", "listener.logins.sasl=");

    try (var local = new LocalRealm(new RealmFolder(realm.dir()))) {
      local.leaveUsersToKafka();
    }
    kafka.addNodeConfig(
        node ->
            """
            kafka.anonymous=acls
            listener.logins.listen=%s
            listener.logins.protocol=SASL_PLAINTEXT
            listener.logins.sasl=SCRAM-SHA-512
            """
                .formatted(TestKafka.secondAddress(node.kafka())));
    kafka.adoptBy(realm, 3, file);
    try (var writer = new CountingWriter(kafka.bootstrap(), List.of(new TopicPartition("t", 0)))) {
      both.move("start", "--from", "kafka", "--to", "new", "--accept", "clients");
      assertThat(realm.baton("retire", "kafka", "--wait")).contains("ANONYMOUS");
      writer.assertAllIsRead(realm.bootstrap("new"));
    }
    assertAnonymousIsSuperUntilRemoved();
  }

  private void assertAnonymousIsSuperUntilRemoved() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("new")))) {
      assertThat(admin.listTopics().names().get()).contains("t");
      realm.baton("user", "remove", "ANONYMOUS");
      Program.await("it sees no topic", () -> admin.listTopics().names().get().isEmpty());
    }
  }

  private Path nodeWithId(int id) throws Exception {
    return Files.writeString(
        kafka.dir().resolve("node.properties"),
        "node.id=%d\ncluster=new\ndata.dir=data\nsecret.file=secret\nseeds=127.0.0.1:9192\n"
            .formatted(id));
  }

  private void deleteConfigs(String topic, Stream<String> names) throws Exception {
    List<AlterConfigOp> deletions =
        names
            .map(it -> new AlterConfigOp(new ConfigEntry(it, null), AlterConfigOp.OpType.DELETE))
            .toList();
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    kafka.admin().incrementalAlterConfigs(Map.of(resource, deletions)).all().get();
  }

  static String refusal(Object... arguments) throws Exception {
    Object[] words =
        Stream.concat(Stream.of(Program.BATON, "check-kafka"), Stream.of(arguments)).toArray();
    try (Program check = Program.start(words)) {
      assertThat(check.awaitExit()).as(check.out()).isOne();
      assertThat(check.err()).isEmpty();
      return check.out();
    }
  }
}
