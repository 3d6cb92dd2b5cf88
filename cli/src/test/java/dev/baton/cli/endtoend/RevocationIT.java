package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Stock clients on real nodes, with TLS, SCRAM and ACLs, while a move is half done. */
@Order(1)
class RevocationIT {
  private static final String PASSWORD = "never-in-a-log";
  private static final List<String> TOPICS = List.of("app.moved", "app.staying");
  private static final TopicPartition SEEN = new TopicPartition(TOPICS.getFirst(), 0);
  private static final String GROUP = "app.readers";

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void whatIsRevokedInMidMoveIsRefusedOnBothSides() throws Exception {
    realm.up("old", 1, "--secure");
    Path password = Files.writeString(realm.dir().resolve("password"), PASSWORD + "\n");
    realm.baton("user", "add", "root", "--super", "--password-file", password);
    realm.baton("user", "add", "ann", "--password-file", password);
    realm.baton("user", "add", "bob", "--password-file", password);
    try (Admin root = Admin.create(config("root"))) {
      root.createTopics(TOPICS.stream().map(name -> new NewTopic(name, 1, (short) 1)).toList())
          .all()
          .get();
      root.createAcls(
              List.of(
                  allow("ann", ResourceType.TOPIC),
                  allow("bob", ResourceType.TOPIC),
                  allow("bob", ResourceType.GROUP)))
          .all()
          .get();
      realm.up("new", 1, "--link", "old");

      try (var annWrites = producer("ann");
          var bobWrites = producer("bob");
          var bobReads = consumer("bob");
          Program annReadsMoved = kcat("ann", "old", "-C", "-u", "-t", TOPICS.get(0));
          Program annReadsStaying = kcat("ann", "new", "-C", "-u", "-t", TOPICS.get(1))) {
        sendToBoth(annWrites, "before");
        realm.baton("move", "start", "--from", "old", "--to", "new", "--topics", TOPICS.get(0));
        realm.baton("move", "wait", "--phase", "draining", "--timeout", "2m");
        sendToBoth(bobWrites, "during");
        assertThat(read(bobReads, 4)).containsOnly("before", "during");
        annReadsMoved.awaitOutput("during");
        annReadsStaying.awaitOutput("during");

        bobReads.commitSync();
        assertGroupsShowOnlyWhatTheyMay(root);

        realm.baton("user", "remove", "ann");
        // Each login confirms the catalog, so after these both nodes know.
        for (String cluster : List.of("old", "new")) {
          try (Program refused = kcat("ann", cluster, "-L", "-d", "broker")) {
            Program.await("kcat is refused", () -> refused.err().contains("invalid credentials"));
          }
          Properties config = config("ann");
          config.put("bootstrap.servers", realm.bootstrap(cluster));
          try (Admin refused = Admin.create(config)) {
            assertThatThrownBy(() -> refused.listTopics().names().get())
                .hasCauseInstanceOf(SaslAuthenticationException.class);
          }
        }
        // A Java producer keeps trying to log in for as long as its records may wait.
        var late =
            TOPICS.stream().map(t -> annWrites.send(new ProducerRecord<>(t, "late"))).toList();
        annWrites.close(Duration.ofSeconds(1));
        late.forEach(send -> assertThatThrownBy(send::get).isInstanceOf(ExecutionException.class));
        sendToBoth(bobWrites, "after");

        assertThat(read(bobReads, 2)).containsExactly("after", "after");
        assertThat(annReadsMoved.out() + annReadsStaying.out()).doesNotContain("after");

        root.deleteAcls(List.of(allow("bob", ResourceType.TOPIC).toFilter())).all().get();
        assertThatThrownBy(() -> read(bobReads, 1)).isInstanceOf(TopicAuthorizationException.class);
        for (String cluster : List.of("old", "new")) {
          try (Program listing = kcat("bob", cluster, "-L")) {
            assertThat(listing.awaitSuccess()).contains("0 topics");
          }
        }
      }
    }
    assertThat(realm.baton("audit")).contains("ann").doesNotContain(PASSWORD);
    for (var node : realm.nodes()) {
      assertThat(Path.of(node.data()).resolveSibling("node.log"))
          .content()
          .doesNotContain(PASSWORD);
    }
  }

  @Test
  void aUserIsShutOutOfAClusterThatCannotReachTheCatalogAndOthersGoOn() throws Exception {
    realm.up("old", 1, "--secure");
    Path password = Files.writeString(realm.dir().resolve("password"), PASSWORD + "\n");
    realm.baton("user", "add", "ann", "--super", "--password-file", password);
    realm.baton("user", "add", "bob", "--super", "--password-file", password);
    String topic = TOPICS.getFirst();
    try (Admin admin = Admin.create(config("bob"))) {
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    }
    realm.up("new", 1, "--link", "old");
    realm.baton("move", "start", "--from", "old", "--to", "new", "--topics", topic);
    realm.baton("move", "wait", "--timeout", "2m");
    Properties bob = config("bob");
    bob.put("bootstrap.servers", realm.bootstrap("new"));

    try (var bobWrites = new KafkaProducer<>(bob, new StringSerializer(), new StringSerializer());
        Program annReads = kcat("ann", "new", "-C", "-u", "-E", "-t", topic)) {
      bobWrites.send(new ProducerRecord<>(topic, "before")).get();
      annReads.awaitOutput("before");
      realm.kill(1001);

      realm.baton("user", "block", "ann", "--cluster", "new");
      bobWrites.send(new ProducerRecord<>(topic, "after")).get();

      Program.await("ann cannot log in", () -> annReads.err().contains("invalid credentials"));
      assertThat(annReads.out()).doesNotContain("after");
      realm.baton("user", "unblock", "ann", "--cluster", "new");
      annReads.awaitOutput("after");
    }
  }

  /** Ann may see no group at first. Then she may see one, but only one of its two topics. */
  private void assertGroupsShowOnlyWhatTheyMay(Admin root) throws Exception {
    var hidden = new TopicPartition("hidden", 0);
    root.createTopics(List.of(new NewTopic(hidden.topic(), 1, (short) 1))).all().get();
    var offsets = Map.of(hidden, new OffsetAndMetadata(0), SEEN, new OffsetAndMetadata(1));
    root.alterConsumerGroupOffsets("app.idle", offsets).all().get();
    root.alterConsumerGroupOffsets("other", offsets).all().get();
    try (Admin ann = Admin.create(config("ann"))) {
      assertThat(ann.listGroups().all().get()).isEmpty();
      root.createAcls(List.of(allow("ann", ResourceType.GROUP))).all().get();
      assertThat(ann.listConsumerGroupOffsets("app.idle").partitionsToOffsetAndMetadata().get())
          .containsOnlyKeys(SEEN);
      assertThat(ann.listGroups().all().get())
          .extracting(GroupListing::groupId)
          .containsOnly("app.idle", GROUP);
      var named =
          Map.of("app.idle", new ListConsumerGroupOffsetsSpec().topicPartitions(offsets.keySet()));
      assertThat(ann.listConsumerGroupOffsets(named).partitionsToOffsetAndMetadata().get())
          .containsOnlyKeys(SEEN);
      var withOperations = new DescribeConsumerGroupsOptions().includeAuthorizedOperations(true);
      assertThat(
              ann.describeConsumerGroups(List.of(GROUP), withOperations)
                  .all()
                  .get()
                  .get(GROUP)
                  .authorizedOperations())
          .contains(AclOperation.READ, AclOperation.DELETE);
    }
  }

  private static void sendToBoth(KafkaProducer<String, String> producer, String value)
      throws Exception {
    for (String topic : TOPICS) {
      producer.send(new ProducerRecord<>(topic, value)).get();
    }
  }

  private static List<String> read(KafkaConsumer<String, String> consumer, int count)
      throws Exception {
    List<String> values = new ArrayList<>();
    Program.await(
        count + " records are read",
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
          return values.size() >= count;
        });
    return values;
  }

  private static AclBinding allow(String user, ResourceType type) {
    return new AclBinding(
        new ResourcePattern(type, "app.", PatternType.PREFIXED),
        new AccessControlEntry("User:" + user, "*", AclOperation.ALL, AclPermissionType.ALLOW));
  }

  private KafkaProducer<String, String> producer(String user) throws Exception {
    return new KafkaProducer<>(config(user), new StringSerializer(), new StringSerializer());
  }

  private KafkaConsumer<String, String> consumer(String user) throws Exception {
    Properties config = config(user);
    config.putAll(
        Map.of("group.id", GROUP, "group.protocol", "consumer", "auto.offset.reset", "earliest"));
    var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(TOPICS);
    return consumer;
  }

  private Properties config(String user) throws Exception {
    var config = new Properties();
    try (Reader file = Files.newBufferedReader(realm.dir().resolve("client.properties"))) {
      config.load(file);
    }
    config.put("bootstrap.servers", realm.bootstrap("old"));
    config.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(user, PASSWORD));
    return config;
  }

  private Program kcat(String user, String cluster, String... options)
      throws IOException, InterruptedException {
    Path config =
        Files.writeString(
            Files.createTempFile(realm.dir(), user, ".kcat"),
            """
            security.protocol=SASL_SSL
            ssl.ca.location=%s
            sasl.mechanism=SCRAM-SHA-256
            sasl.username=%s
            sasl.password=%s
            """
                .formatted(realm.dir().resolve("ca.pem"), user, PASSWORD));
    List<Object> words =
        new ArrayList<>(List.of("kcat", "-F", config, "-b", realm.bootstrap(cluster)));
    words.addAll(List.of(options));
    return Program.start(words.toArray());
  }
}
