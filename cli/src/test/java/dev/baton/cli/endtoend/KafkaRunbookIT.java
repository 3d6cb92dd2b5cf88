package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.RealmFolder;
import dev.baton.server.security.Authority;
import dev.baton.server.security.Pem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * docs/coming-from-kafka.md, on a real Kafka that has TLS, SCRAM, ACLs and a controller by itself,
 * with the dynamic quorum of Kafka's quick start.
 */
class KafkaRunbookIT {
  private static final List<TopicPartition> PARTITIONS =
      List.of(
          new TopicPartition("shop.orders", 0),
          new TopicPartition("shop.orders", 1),
          new TopicPartition("shop.single", 0));

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final String password = UUID.randomUUID().toString();
  private final String oldAddresses = kafka.address(0) + "," + kafka.address(1);

  @Test
  void applicationsThatKnowOnlyKafkaOutliveIt() throws Exception {
    Map<String, String> file = startKafka();
    assertThat(Program.run(Program.BATON, "check-kafka", kafka.propertiesFile(file)))
        .contains("listener.plaintext.sasl=SCRAM-SHA-512")
        .doesNotContain(password);
    kafka.adoptBy(realm, 3, file);
    try (var writer = new CountingWriter(oldAddresses, login("shop"), PARTITIONS)) {
      writer.awaitProgress();
      var committed = Map.of(PARTITIONS.getFirst(), new OffsetAndMetadata(7, "kept"));
      kafka.admin().alterConsumerGroupOffsets("shop.billing", committed).all().get();

      both.move("start", "--from", "kafka", "--to", "new", "--hold");
      assertLedByBaton(writer, true);
      both.move("back");
      assertLedByBaton(writer, false);
      both.move("start", "--from", "kafka", "--to", "new");
      assertLedByBaton(writer, true);
      realm.baton("move", "report");
      both.move("release", "--accept", "clients");
      System.out.println(realm.baton("retire", "kafka", "--wait"));
      writer.awaitProgress();

      kafka.killAll();
      try (Program _ =
              Program.start(
                  Program.BATON,
                  "signpost",
                  "--listen",
                  oldAddresses,
                  "--to",
                  realm.bootstrap("new"));
          Admin shop = adminOf("shop", oldAddresses);
          Admin stranger = adminOf("stranger", oldAddresses)) {
        writer.awaitProgress();
        writer.assertAllIsRead(oldAddresses);
        assertThat(
                shop.listConsumerGroupOffsets("shop.billing").partitionsToOffsetAndMetadata().get())
            .isEqualTo(committed);
        assertThatThrownBy(
                () -> stranger.describeTopics(List.of("shop.orders")).allTopicNames().get())
            .hasCauseInstanceOf(AuthorizationException.class);
      }
    }
    realm.assertUnharmed();
    assertThat(realm.baton("audit")).contains("init").doesNotContain(password);
    try (Program grep = Program.start("grep", "-rlF", password, realm.dir())) {
      var _ = grep.awaitExit();
      assertThat(grep.out()).as("files of the realm that have a password").isEmpty();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
  void asAClientBatonHasUsersOfItsOwnAndKafkasAclsUntilKafkaIsLost() throws Exception {
    var _ = startKafka();
    kafka.admin().createAcls(FrontedKafka.batonsRights()).all().get();
    var file = new HashMap<>(login("baton"));
    file.putAll(Map.of("adopt.as", "client", "adopt.quiet.ms", "500"));
    kafka.adoptBy(realm, 3, file);
    for (String user : List.of("shop", "stranger")) {
      Path secret = Files.writeString(kafka.dir().resolve(user), user + password);
      realm.baton("user", "add", user, "--password-file", secret);
    }
    Program.await("all is copied", () -> realm.status().problems().isEmpty());
    String baton = realm.bootstrap("new");
    var atBaton = new HashMap<>(login("shop"));
    atBaton.put("bootstrap.servers", baton);
    var committed = Map.of(PARTITIONS.getFirst(), new OffsetAndMetadata(7, "kept"));
    try (var writer = new CountingWriter(baton, atBaton, PARTITIONS);
        Admin shop = adminOf("shop", baton);
        Admin stranger = adminOf("stranger", baton)) {
      writer.awaitProgress();
      shop.alterConsumerGroupOffsets("shop.billing", committed).all().get();
      assertThatThrownBy(() -> stranger.deleteTopics(List.of("shop.orders")).all().get())
          .hasCauseInstanceOf(AuthorizationException.class);
      AclBinding grant = allow("stranger", ResourceType.TOPIC);
      kafka.admin().createAcls(List.of(grant)).all().get();
      Program.await("it is granted", () -> !stranger.listTopics().names().get().isEmpty());
      kafka.admin().deleteAcls(List.of(grant.toFilter())).all().get();
      Program.await("it is revoked", () -> stranger.listTopics().names().get().isEmpty());

      both.move("start", "--from", "kafka", "--to", "new");
      kafka.killAll();
      writer.awaitProgress();
      Program.await(
          "all have lost it",
          () ->
              realm.status().problems().stream()
                  .anyMatch(it -> it.cause().contains("no node can read")));
      realm.baton("abandon", "kafka", "--accept-loss");
      writer.awaitProgress();
      writer.assertAllIsRead(baton);
      assertThat(
              shop.listConsumerGroupOffsets("shop.billing").partitionsToOffsetAndMetadata().get())
          .isEqualTo(committed);
      shop.alterConsumerGroupOffsets("shop.later", committed).all().get();
      Program.await("all is well", () -> realm.status().problems().isEmpty());
    }
    realm.assertUnharmed();
  }

  private void assertLedByBaton(CountingWriter writer, boolean isBaton) throws Exception {
    both.awaitLeaders(List.of("shop.orders", "shop.single"), isBaton);
    writer.awaitProgress();
    System.out.printf("Worst wait: %d ms%n", writer.takeWorstWait().toMillis());
  }

  /** Returns the properties with which Baton logs in. */
  private Map<String, String> startKafka() throws Exception {
    String plain =
        "%s required username=\"broker\" password=\"%s\" user_broker=\"%2$s\";"
            .formatted(PlainLoginModule.class.getName(), password);
    var options = new ArrayList<>(List.of("--controllers", "1", "--dynamic"));
    for (String user : List.of("broker", "baton", "shop", "stranger")) {
      options.addAll(
          List.of(
              "--add-scram",
              "SCRAM-SHA-512=[name=%s,password=%s]".formatted(user, user + password)));
    }
    kafka.up(
        2,
        options,
        login("broker"),
        "listener.security.protocol.map=PLAINTEXT:SASL_SSL,CONTROLLER:SASL_SSL",
        "inter.broker.listener.name=PLAINTEXT",
        "ssl.keystore.type=PEM",
        "ssl.keystore.location=" + issueCertificate(),
        "ssl.truststore.type=PEM",
        "ssl.truststore.location=" + realm.dir().resolve("ca.pem"),
        "listener.name.plaintext.sasl.enabled.mechanisms=SCRAM-SHA-512",
        "listener.name.plaintext.scram-sha-512.sasl.jaas.config="
            + login("broker").get("sasl.jaas.config"),
        "sasl.mechanism.inter.broker.protocol=SCRAM-SHA-512",
        "listener.name.controller.sasl.enabled.mechanisms=PLAIN",
        "listener.name.controller.plain.sasl.jaas.config=" + plain,
        "sasl.mechanism.controller.protocol=PLAIN",
        "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer",
        "super.users=User:broker",
        "min.insync.replicas=1",
        "offsets.topic.num.partitions=2");
    kafka
        .admin()
        .createTopics(
            List.of(
                new NewTopic("shop.orders", 2, (short) 2),
                new NewTopic("shop.single", 1, (short) 1)))
        .all()
        .get();
    kafka
        .admin()
        .createAcls(List.of(allow("shop", ResourceType.TOPIC), allow("shop", ResourceType.GROUP)))
        .all()
        .get();
    var properties = new HashMap<>(login("broker"));
    properties.put("bootstrap.controllers", "127.0.0.1:" + kafka.controllerPort(0));
    properties.put("controller.sasl.mechanism", "PLAIN");
    properties.put("controller.sasl.jaas.config", plain);
    properties.put("super.users", "User:broker");
    return properties;
  }

  /** Both sides have one CA, since clients and Kafka's brokers must trust Baton's nodes too. */
  private Path issueCertificate() throws Exception {
    try (var local = new LocalRealm(new RealmFolder(realm.dir()))) {
      local.secure();
      local.leaveUsersToKafka();
    }
    var authority =
        new Authority(
            new Authority.Identity(
                Pem.read(realm.dir().resolve("ca.pem")).certificates().getFirst(),
                Pem.read(realm.dir().resolve("ca.key")).privateKey()));
    var broker = authority.issue("kafka", List.of("127.0.0.1", "localhost"), Authority.LIFETIME);
    return Files.writeString(
        realm.dir().resolve("kafka.pem"), broker.keyPem() + broker.certificatePem());
  }

  private static AclBinding allow(String user, ResourceType type) {
    return new AclBinding(
        new ResourcePattern(type, "shop.", PatternType.PREFIXED),
        new AccessControlEntry("User:" + user, "*", AclOperation.ALL, AclPermissionType.ALLOW));
  }

  private Admin adminOf(String user, String bootstrap) {
    var settings = new HashMap<String, Object>(login(user));
    settings.put("bootstrap.servers", bootstrap);
    return Admin.create(settings);
  }

  private Map<String, String> login(String user) {
    return Map.of(
        "bootstrap.servers",
        oldAddresses,
        "security.protocol",
        "SASL_SSL",
        "ssl.truststore.type",
        "PEM",
        "ssl.truststore.location",
        realm.dir().resolve("ca.pem").toString(),
        "sasl.mechanism",
        "SCRAM-SHA-512",
        "sasl.jaas.config",
        "%s required username=\"%s\" password=\"%s\";"
            .formatted(ScramLoginModule.class.getName(), user, user + password));
  }
}
