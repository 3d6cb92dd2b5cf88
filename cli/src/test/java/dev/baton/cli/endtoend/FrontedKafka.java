package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.RealmStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka whose controllers Baton cannot reach, and the realm that adopts it as a client. */
final class FrontedKafka {
  /** The oldest that is tested, and the only one with ZooKeeper. */
  private static final String RELEASE = "2.8.2";

  private static final List<String> USERS = List.of("admin", "baton", "shop", "stray");

  private final TestKafka kafka;
  private final TestRealm realm;
  private final AdoptedKafka both;
  private final Map<String, String> file =
      new HashMap<>(Map.of("adopt.as", "client", "adopt.quiet.ms", "2000"));
  private int brokers;
  private String nodes = "";
  private boolean hasLogins;

  FrontedKafka(TestKafka kafka, TestRealm realm) {
    this.kafka = kafka;
    this.realm = realm;
    both = new AdoptedKafka(kafka, realm);
    kafka.preferRelease(RELEASE);
  }

  void upWithoutLogins(int count, String... configs) throws Exception {
    up(count, List.of(), configs);
  }

  /** Only "admin" is a super user. Baton has the rights that the manual lists. */
  void upWithAcls(int count, String... configs) throws Exception {
    hasLogins = true;
    var options = new ArrayList<String>();
    USERS.forEach(it -> options.addAll(List.of("--user", it + "=" + it + "-secret")));
    up(count, options, configs);
    file.putAll(login("baton"));
  }

  private void up(int count, List<String> options, String... configs) throws Exception {
    brokers = count;
    var all = new ArrayList<>(List.of("offsets.topic.num.partitions=3"));
    all.addAll(List.of(configs));
    var admin = new HashMap<>(login("admin"));
    admin.put("bootstrap.servers", direct());
    kafka.up(count, options, admin, all.toArray(String[]::new));
  }

  void grantBatonItsRights() throws Exception {
    create(batonsRights().toArray(AclBinding[]::new));
  }

  static List<AclBinding> batonsRights() {
    var acls = new ArrayList<AclBinding>();
    List.of(AclOperation.DESCRIBE_CONFIGS, AclOperation.ALTER, AclOperation.IDEMPOTENT_WRITE)
        .forEach(it -> acls.add(grant("baton", it, ResourceType.CLUSTER, "kafka-cluster")));
    List.of(AclOperation.READ, AclOperation.WRITE, AclOperation.DESCRIBE_CONFIGS)
        .forEach(it -> acls.add(grant("baton", it, ResourceType.TOPIC, "*")));
    acls.add(grant("baton", AclOperation.READ, ResourceType.GROUP, "*"));
    return acls;
  }

  void create(AclBinding... acls) throws Exception {
    kafka.admin().createAcls(List.of(acls)).all().get();
    for (int i = 0; i < 2 * brokers; i++) {
      Program.await("brokers have the ACLs", () -> acls().containsAll(List.of(acls)));
    }
  }

  /** A name that ends in a dot is a prefix. */
  static AclBinding grant(String user, AclOperation operation, ResourceType type, String name) {
    return new AclBinding(
        new ResourcePattern(
            type, name, name.endsWith(".") ? PatternType.PREFIXED : PatternType.LITERAL),
        new AccessControlEntry("User:" + user, "*", operation, AclPermissionType.ALLOW));
  }

  Set<AclBinding> acls() throws Exception {
    return Set.copyOf(kafka.admin().describeAcls(AclBindingFilter.ANY).values().get());
  }

  List<TopicPartition> createTopic(String name, int partitions) throws Exception {
    var topic = new NewTopic(name, partitions, (short) brokers);
    kafka.admin().createTopics(List.of(topic)).all().get();
    List<TopicPartition> all =
        IntStream.range(0, partitions).mapToObj(it -> new TopicPartition(name, it)).toList();
    Program.await("its leaders serve " + name, () -> areServed(all));
    return all;
  }

  /** A leader that is still starting refuses a producer's first batch, and takes its second. */
  private boolean areServed(List<TopicPartition> partitions) throws InterruptedException {
    var ends = partitions.stream().collect(Collectors.toMap(it -> it, _ -> OffsetSpec.latest()));
    try {
      return kafka.admin().listOffsets(ends).all().get().size() == partitions.size();
    } catch (ExecutionException _) {
      return false;
    }
  }

  /** Returns once applications can be pointed at Baton. */
  void adopt(String... linesOfFile) throws Exception {
    for (String line : linesOfFile) {
      file.put(line.split("=", 2)[0], line.split("=", 2)[1]);
    }
    file.put("bootstrap.servers", direct());
    if (hasLogins) {
      String passwords =
          USERS.stream()
              .map(it -> " user_%s=\"%1$s-secret\"".formatted(it))
              .collect(Collectors.joining());
      Path users =
          Files.writeString(
              kafka.dir().resolve("users.conf"),
              PlainLoginModule.class.getName() + " required" + passwords + ";");
      kafka.addNodeConfig(_ -> "%nkafka.sasl=PLAIN%nkafka.plain.users.file=%s%n".formatted(users));
    }
    System.out.println(Program.run(Program.BATON, "check-kafka", kafka.propertiesFile(file)));
    kafka.adoptBy(realm, 3, file);
    nodes = realm.bootstrap("new");
    awaitNoProblem();
  }

  void awaitNoProblem() throws Exception {
    Program.await(
        "the status has no problem",
        () -> {
          RealmStatus status = realm.status();
          return status.problems().isEmpty() && status.unavailable() + status.degraded() == 0;
        });
  }

  /** Waits until the status of the realm or of its move has the text. */
  void awaitStatus(String text) throws Exception {
    Program.await("the status says: " + text, () -> statusText().contains(text));
  }

  private String statusText() throws Exception {
    var text = new StringBuilder();
    for (List<String> words : List.of(List.of("status"), List.of("move", "status"))) {
      var line = new ArrayList<Object>(List.of(Program.BATON));
      line.addAll(words);
      line.addAll(List.of("--local", realm.dir()));
      try (Program command = Program.start(line.toArray())) {
        var _ = command.awaitExit();
        text.append(command.out());
      }
    }
    return text.toString().replaceAll("\\s+", " ");
  }

  /** Starts the cuts. Without ACLs they take the operator's word. */
  void startMove() throws Exception {
    var words = new ArrayList<Object>(List.of("move", "start", "--from", "kafka", "--to", "new"));
    words.addAll(hasLogins ? List.of() : List.of("--accept", "clients"));
    realm.baton(words.toArray());
  }

  void cut() throws Exception {
    startMove();
    both.awaitMove();
  }

  void releaseAndRetire() throws Exception {
    realm.baton("move", "report");
    both.move("release");
    realm.baton("retire", "kafka", "--wait");
  }

  void leaveBaton() throws Exception {
    both.move("start", "--from", "new", "--to", "kafka");
    both.move("release");
  }

  String direct() {
    return IntStream.range(0, brokers).mapToObj(kafka::address).collect(Collectors.joining(","));
  }

  String baton() {
    return nodes;
  }

  Node leader(String bootstrap, TopicPartition partition) throws Exception {
    var leader = new AtomicReference<Node>();
    try (Admin admin = Admin.create(client("shop", bootstrap))) {
      Program.await(
          partition + " has a leader",
          () -> {
            var topics = admin.describeTopics(List.of(partition.topic())).allTopicNames().get();
            leader.set(
                topics.get(partition.topic()).partitions().get(partition.partition()).leader());
            return leader.get() != null && !leader.get().isEmpty();
          });
    }
    return leader.get();
  }

  Map<String, String> login(String user) {
    return hasLogins
        ? Map.of(
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            "%s required username=\"%s\" password=\"%2$s-secret\";"
                .formatted(PlainLoginModule.class.getName(), user))
        : Map.of();
  }

  Map<String, Object> client(String user, String bootstrap) {
    var settings = new HashMap<String, Object>(login(user));
    settings.put("bootstrap.servers", bootstrap);
    return settings;
  }

  /** Writes one record, with no producer id, and returns its offset. */
  long write(String user, String bootstrap, TopicPartition partition, String value)
      throws Exception {
    Map<String, Object> settings = client(user, bootstrap);
    settings.put("enable.idempotence", false);
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      var record = new ProducerRecord<>(partition.topic(), partition.partition(), "", value);
      return producer.send(record).get().offset();
    }
  }

  /** Joins the group on Kafka, and leaves again. It throws what a forgotten consumer would meet. */
  void visitOnKafka(String group, String topic, String protocol) throws Exception {
    Map<String, Object> settings = client("shop", direct());
    settings.putAll(
        Map.of("group.id", group, "group.protocol", protocol, "enable.auto.commit", false));
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      consumer.subscribe(List.of(topic));
      Program.await(
          "it is a member",
          () -> {
            consumer.poll(Duration.ofMillis(100));
            return !consumer.assignment().isEmpty();
          });
    }
  }

  /** As the manual says of a group that only assigns. */
  void recreateOnKafka(String group) throws Exception {
    Admin admin = kafka.admin();
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
    admin.deleteConsumerGroups(List.of(group)).all().get();
    admin.alterConsumerGroupOffsets(group, offsets).all().get();
  }

  void assertCommitsOnKafka(String group, Map<TopicPartition, Long> expected) throws Exception {
    assertThat(commitsOf(kafka.admin(), group)).isEqualTo(expected);
  }

  static Map<TopicPartition, Long> commitsOf(Admin side, String group) throws Exception {
    var found = new HashMap<TopicPartition, Long>();
    side.listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .forEach((partition, it) -> found.put(partition, it.offset()));
    return found;
  }
}
