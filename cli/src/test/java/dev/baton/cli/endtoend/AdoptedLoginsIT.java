package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.endtoend.KafkaLogins.Kind;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.RealmFolder;
import dev.baton.core.api.KafkaFitness;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The same users may do the same on a real Kafka, in its adoption, and once it is gone. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
class AdoptedLoginsIT {
  private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
  private static final List<TopicPartition> PARTITIONS =
      List.of(new TopicPartition("shop.orders", 0), new TopicPartition("shop.orders", 1));

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final String oldAddresses = kafka.address(0) + "," + kafka.address(1);
  @AutoClose private KafkaLogins logins;

  @ParameterizedTest
  @CsvSource({"MUTUAL_TLS, true", "PLAIN, true", "OAUTHBEARER, true", "PLAIN, false"})
  void usersKeepTheirRights(Kind kind, boolean hasAcls) throws Exception {
    Map<String, String> file = startKafka(kind, hasAcls);
    String rights =
        hasAcls
            ? "broker: yes yes; shop: yes denied; stranger: denied denied; impostor: no login"
            : "broker: yes yes; shop: yes yes; stranger: yes yes; impostor: no login";
    assertThat(rights()).isEqualTo(rights);
    Path users = kafka.dir().resolve("users.conf");
    Files.writeString(users, logins.plainEntry(KafkaLogins.USERS));
    if (hasAcls) {
      assertOnlyASuperUserWillDo(file);
    }
    adoptWithPrintedListeners(file, users);
    if (kind == Kind.MUTUAL_TLS) {
      assertOneNodeWithOtherRulesIsRefused();
    }

    try (var writer = new CountingWriter(oldAddresses, logins.of("shop"), PARTITIONS)) {
      writer.awaitProgress();
      var committed = Map.of(PARTITIONS.getFirst(), new OffsetAndMetadata(7));
      kafka.admin().alterConsumerGroupOffsets("shop.billing", committed).all().get();
      both.move("start", "--from", "kafka", "--to", "new", "--hold");
      awaitLeaders(writer, true);
      assertThat(rights()).isEqualTo(rights);
      both.move("back");
      awaitLeaders(writer, false);
      assertThat(rights()).isEqualTo(rights);
      both.move("start", "--from", "kafka", "--to", "new");
      awaitLeaders(writer, true);
      realm.baton("move", "report");
      both.move("release", "--accept", "clients");
      realm.baton("retire", "kafka", "--wait");
      writer.awaitProgress();

      kafka.killAll();
      String nodes =
          realm.nodes().stream()
              .map(it -> TestKafka.secondAddress(it.kafka()))
              .collect(Collectors.joining(","));
      try (Program _ =
              Program.start(Program.BATON, "signpost", "--listen", oldAddresses, "--to", nodes);
          Admin shop = Admin.create(client(logins.of("shop")))) {
        writer.awaitProgress();
        writer.assertAllIsRead(oldAddresses);
        assertThat(
                shop.listConsumerGroupOffsets("shop.billing").partitionsToOffsetAndMetadata().get())
            .isEqualTo(committed);
        assertThat(rights()).isEqualTo(rights);
        if (kind == Kind.PLAIN) {
          assertRemovalEndsLogins(users);
        }
      }
    }
    // The brokers name ANONYMOUS too, though none of their listeners admits it.
    assertThat(realm.baton("user", "list")).doesNotContain("ANONYMOUS");
    realm.assertUnharmed();
    assertThat(realm.baton("audit") + realm.baton("status")).doesNotContain(logins.password);
    try (Program grep =
        Program.start("grep", "-rlE", logins.password + "|eyJ\\w+\\.eyJ", realm.dir())) {
      var _ = grep.awaitExit();
      assertThat(grep.out()).as("files of the realm with a password or a token").isEmpty();
    }
  }

  @Test
  void aUserOfAKafkaWithoutLoginsClosesNoClient() throws Exception {
    kafka.up("offsets.topic.num.partitions=2");
    kafka.admin().createTopics(List.of(new NewTopic("shop.orders", 2, (short) 3))).all().get();
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), PARTITIONS)) {
      both.move("start", "--from", "kafka", "--to", "new", "--hold");

      var ann =
          new ScramCredentialUpsertion()
              .setName("ann")
              .setMechanism(ScramMechanism.SCRAM_SHA_256.type())
              .setIterations(4_096)
              .setSalt(new byte[16])
              .setSaltedPassword(new byte[32]);
      // An admin client might ask one of Baton's nodes, which would refuse.
      try (var broker = new RawClient(kafka.address(0))) {
        var change = new AlterUserScramCredentialsRequestData().setUpsertions(List.of(ann));
        assertThat(broker.call(RawClient.Request.of(change, 0)).toString()).contains("errorCode=0");
      }
      both.move("release", "--accept", "clients");
      realm.baton("retire", "kafka", "--wait");

      assertThat(realm.baton("user", "list")).doesNotContain("ann");
      writer.assertAllIsRead(realm.bootstrap("new"));
    }
  }

  /** Returns the adoption's file. */
  private Map<String, String> startKafka(Kind kind, boolean hasAcls) throws Exception {
    try (var local = new LocalRealm(new RealmFolder(realm.dir()))) {
      local.secure();
      local.leaveUsersToKafka();
    }
    logins = new KafkaLogins(kind, realm.dir());
    String urls = logins.issuer.url("/token") + "," + logins.issuer.url("/keys");
    System.setProperty(ALLOWED_URLS, urls);
    kafka.addJvmOption("-D" + ALLOWED_URLS + "=" + urls);
    var file = new HashMap<>(logins.of("broker"));
    file.put("bootstrap.servers", oldAddresses);
    var configs = new ArrayList<>(logins.brokerConfigs());
    configs.addAll(List.of("min.insync.replicas=1", "offsets.topic.num.partitions=2"));
    if (hasAcls) {
      configs.add("authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer");
      file.put("super.users", "User:broker;User:ANONYMOUS");
      file.put("allow.everyone.if.no.acl.found", "false");
      Stream.of("super.users", "allow.everyone.if.no.acl.found")
          .forEach(it -> configs.add(it + "=" + file.get(it)));
    }
    kafka.up(2, List.of("--controllers", "1"), file, configs.toArray(String[]::new));
    List<NewTopic> topics =
        Stream.of("shop.orders", "shop.open", "shop.secret")
            .map(it -> new NewTopic(it, 2, (short) 2))
            .toList();
    kafka.admin().createTopics(topics).all().get();
    if (hasAcls) {
      List<AclBinding> acls =
          List.of(
              ofShop(ResourceType.TOPIC, "shop.secret", AclPermissionType.DENY),
              ofShop(ResourceType.GROUP, "shop.", AclPermissionType.ALLOW),
              ofShop(ResourceType.TOPIC, "shop.", AclPermissionType.ALLOW));
      kafka.admin().createAcls(acls).all().get();
    }
    Program.await("the ACLs bind", () -> write(logins.of("shop"), "shop.open").equals("yes"));
    file.put("bootstrap.controllers", "127.0.0.1:" + kafka.controllerPort(0));
    return file;
  }

  private void assertOnlyASuperUserWillDo(Map<String, String> file) throws Exception {
    var ofShop = new HashMap<>(file);
    ofShop.putAll(logins.of("shop"));
    file.forEach((key, value) -> ofShop.put("controller." + key, value));
    try (var check = Program.start(Program.BATON, "check-kafka", kafka.propertiesFile(ofShop))) {
      assertThat(check.awaitExit()).isOne();
      assertThat(check.out())
          .contains("user lacks [CLUSTER_ACTION")
          .doesNotContain(logins.password);
    }
  }

  /** Beside their default listener, the nodes get just the lines that check-kafka prints. */
  private void adoptWithPrintedListeners(Map<String, String> file, Path users) throws Exception {
    String printed =
        Program.run(Program.BATON, "check-kafka", kafka.propertiesFile(file), "--json");
    assertThat(printed).doesNotContain(logins.password);
    String lines =
        String.join("\n", new ObjectMapper().readValue(printed, KafkaFitness.class).listeners())
            .replace("CA.pem", "../../ca.pem")
            .replace("JAAS_ENTRY.conf", users.toString());
    kafka.addNodeConfig(
        node ->
            "tls.ports=kafka,peer,admin\n"
                + lines.replace("HOST:PORT", TestKafka.secondAddress(node.kafka())));
    kafka.adoptBy(realm, 3, file);
  }

  private void assertOneNodeWithOtherRulesIsRefused() throws Exception {
    Path config = Path.of(realm.node(1003).data()).resolveSibling(LocalNode.CONFIG);
    String fit = Files.readString(config);
    restart(1003, config, fit.replace("/L", "/U"));
    Program.await(
        "the plan names the node",
        () -> {
          try (var plan =
              Program.start(
                  Program.BATON,
                  "move",
                  "plan",
                  "--from=kafka",
                  "--to=new",
                  "--local",
                  realm.dir())) {
            return plan.awaitExit() != 0 && plan.out().contains("node 1003: Kafka's listener");
          }
        });
    restart(1003, config, fit);
    realm.awaitHealthy();
  }

  private void restart(int node, Path config, String with) throws Exception {
    realm.local("stop", node);
    Files.writeString(config, with);
    realm.local("start", node);
  }

  private void assertRemovalEndsLogins(Path users) throws Exception {
    try (var open = producer(logins.of("shop"))) {
      assertThat(write(open, "shop.open")).isEqualTo("yes");
      Files.writeString(users, logins.plainEntry(List.of("broker")));
      Program.await(
          "the open connection is closed",
          () -> {
            try {
              open.send(new ProducerRecord<>("shop.open", 0, null, "probe")).get();
              return false;
            } catch (ExecutionException | KafkaException _) {
              return true;
            }
          });
    }
    Program.await("it is refused", () -> write(logins.of("shop"), "shop.open").equals("no login"));
    assertThat(write(logins.of("broker"), "shop.open")).isEqualTo("yes");
  }

  private void awaitLeaders(CountingWriter writer, boolean areBatons) throws Exception {
    both.awaitLeaders(List.of("shop.orders", "shop.open", "shop.secret"), areBatons);
    writer.awaitProgress();
  }

  /** Whether each user can write to an open topic and to a secret one. */
  private String rights() throws Exception {
    var all = new ArrayList<String>();
    for (String user : KafkaLogins.USERS) {
      Map<String, String> login = logins.of(user);
      all.add(user + ": " + write(login, "shop.open") + " " + write(login, "shop.secret"));
    }
    all.add("impostor: " + write(logins.ofImpostor("broker"), "shop.open"));
    return String.join("; ", all);
  }

  private String write(Map<String, String> login, String topic) throws InterruptedException {
    try (var producer = producer(login)) {
      return write(producer, topic);
    }
  }

  private static String write(KafkaProducer<String, String> producer, String topic)
      throws InterruptedException {
    try {
      producer.send(new ProducerRecord<>(topic, 0, null, "probe")).get();
      return "yes";
    } catch (ExecutionException e) {
      return switch (e.getCause()) {
        case AuthenticationException _ -> "no login";
        case AuthorizationException _ -> "denied";
        default -> e.toString();
      };
    }
  }

  private KafkaProducer<String, String> producer(Map<String, String> login) {
    Map<String, Object> config = client(login);
    config.put("enable.idempotence", false);
    config.put("request.timeout.ms", 10_000);
    config.put("delivery.timeout.ms", 20_000);
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  private Map<String, Object> client(Map<String, String> login) {
    var config = new HashMap<String, Object>(login);
    config.put("bootstrap.servers", oldAddresses);
    return config;
  }

  private static AclBinding ofShop(ResourceType type, String prefix, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(type, prefix, PatternType.PREFIXED),
        new AccessControlEntry("User:shop", "*", AclOperation.ALL, permission));
  }
}
