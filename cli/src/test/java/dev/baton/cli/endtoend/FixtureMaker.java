package dev.baton.cli.endtoend;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.endtoend.Fixture.Commit;
import dev.baton.cli.endtoend.Fixture.Fate;
import dev.baton.cli.endtoend.Fixture.Message;
import dev.baton.cli.local.NodeListing;
import dev.baton.core.api.PartitionStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Makes an archive for {@link FixtureIT}. Only {@code scripts/make-fixture} runs it.
 *
 * <p>Each cluster has one node, so that no peer can make up for a disk that is misread.
 */
class FixtureMaker {
  /** Each is named for the phase in which it is caught. */
  private static final List<String> TOPICS = List.of("released", "draining", "shadowing");

  private static final String READER_PASSWORD = "only-for-this-fixture";

  /** In bytes a second: slow enough that no history gets across. */
  private static final int TRICKLE = 10;

  /** A store keeps a file of the journal only for batches that are a good share of it. */
  private static final int LARGE_VALUE_BYTES = 900_000;

  /** What {@code packs} tries to compress of a batch, before it writes that only once. */
  private static final int SAMPLED_BYTES = 64 << 10;

  @RegisterExtension final TestRealm realm = new TestRealm();
  private final Random random = new Random(1);
  private final List<Message> messages = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();
  private String password;
  private long producerId;

  @Test
  void make() throws Exception {
    Path archive = Fixture.FOLDER.resolve(System.getProperty("baton.fixture") + ".tar.gz");
    assertThat(archive).as("a fixture is never replaced").doesNotExist();
    startRealm();
    var superUser = Logins.settings(realm, Logins.SUPER_USER, password);
    try (var ledgers = new FixtureLedgers(superUser, TOPICS)) {
      fillAndPack(ledgers, archive);
    }
  }

  private void fillAndPack(FixtureLedgers ledgers, Path archive) throws Exception {
    transact(ledgers);
    for (String phase : TOPICS) {
      ledgers.awaitCompacted(phase);
    }
    transact(ledgers);
    Instant soon = Instant.now().plusSeconds(90);

    write(2, soon);
    write(2, soon.plus(Duration.ofDays(365)));
    write(100, Instant.EPOCH);
    commit("classic", "classic", 40);
    commit("kip-848", "consumer", 60);
    move("released", "--topics", "released*");
    // So that each store has had a pass of its own.
    transact(ledgers);
    ledgers.awaitCompacted("released");
    move("draining", "--topics", "draining*", "--copy-rate", TRICKLE);
    realm.baton("move", "start", "--from=old", "--to=new", "--copy-first", "--copy-rate", TRICKLE);
    Program.await(
        "each topic is in its phase, and the group shards have moved",
        () -> partitions().stream().allMatch(FixtureMaker::isInPlace));
    transact(ledgers);
    ledgers.write(Fate.OPEN);
    write(1, Instant.EPOCH, this::largeValue);
    // Enough for checkpoints, after which the earlier records are only in the stores.
    write(100, Instant.EPOCH);
    commit("late", "classic", 150);
    Thread.sleep(Duration.ofSeconds(2));
    write(3, Instant.EPOCH);

    assertThat(partitions()).allMatch(FixtureMaker::isInPlace);
    assertThat(realm.status().scheduled()).isEqualTo(4L * TOPICS.size());
    commits.add(ledgers.committed());
    killAndPack(ledgers, archive);
    ledgers.close();
    Program.await("the first scheduled messages are due", () -> Instant.now().isAfter(soon));
  }

  private static void transact(FixtureLedgers ledgers) throws Exception {
    for (Fate fate : List.of(Fate.COMMITTED, Fate.ABORTED, Fate.COMMITTED)) {
      ledgers.write(fate);
    }
  }

  private void startRealm() throws Exception {
    // The disks remember addresses. These are ones at which no later test will be listening.
    realm.up("old", 1, "--store", "segments", "--own-addresses");
    realm.up("new", 1, "--store", "packs", "--own-addresses", "--link", "old");
    for (NodeListing node : realm.nodes()) {
      Path config = Path.of(node.data()).resolveSibling("node.properties");
      Files.writeString(config, "\ncheckpoint.bytes=65536\n", APPEND);
    }
    password = Logins.require(realm);
    Path file = Files.writeString(realm.dir().resolve("reader.password"), READER_PASSWORD);
    realm.baton("user", "add", Fixture.READER, "--password-file", file);

    try (Admin admin = Admin.create(Logins.settings(realm, Logins.SUPER_USER, password));
        var producer = new FixtureProducer(realm.bootstrap("old"), password)) {
      var forever = Map.of("retention.ms", "-1");
      admin
          .createTopics(
              TOPICS.stream().map(it -> new NewTopic(it, 1, (short) 1).configs(forever)).toList())
          .all()
          .get();
      admin
          .createAcls(List.of(mayRead(ResourceType.TOPIC), mayRead(ResourceType.GROUP)))
          .all()
          .get();
      producerId = producer.newProducerId();
    }
  }

  private static AclBinding mayRead(ResourceType type) {
    return new AclBinding(
        new ResourcePattern(type, "*", PatternType.LITERAL),
        new AccessControlEntry(
            "User:" + Fixture.READER, "*", AclOperation.READ, AclPermissionType.ALLOW));
  }

  private void write(int count, Instant due) throws Exception {
    write(count, due, this::value);
  }

  /** Sends that many messages to each topic. They are scheduled unless due at the epoch. */
  private void write(int count, Instant due, Supplier<String> values) throws Exception {
    try (var producer = new FixtureProducer(realm.bootstrap("old"), password)) {
      for (int i = 0; i < count; i++) {
        int sequence = messages.size() / TOPICS.size();
        for (String topic : TOPICS) {
          long nowMs = System.currentTimeMillis();
          var message = new Message(topic, sequence, -1, nowMs, due.toEpochMilli(), values.get());
          messages.add(producer.send(producerId, message));
        }
      }
    }
  }

  /** Repetitive, so that {@code packs} compresses it. */
  private String value() {
    var bytes = new byte[20];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes).repeat(1 + random.nextInt(20));
  }

  /** Only its start is random, so that the archive stays small. */
  private String largeValue() {
    var value = new StringBuilder();
    random.ints(SAMPLED_BYTES, 0, 128).forEach(value::appendCodePoint);
    return value.repeat('x', LARGE_VALUE_BYTES - SAMPLED_BYTES).toString();
  }

  /** Joins the group, and commits on every topic. */
  private void commit(String group, String protocol, long offset) throws Exception {
    var settings = new HashMap<>(Logins.settings(realm, Fixture.READER, READER_PASSWORD));
    settings.putAll(
        Map.of("group.id", group, "group.protocol", protocol, "enable.auto.commit", false));
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      consumer.subscribe(TOPICS);
      Program.await(
          group + " has its partitions",
          () -> {
            consumer.poll(Duration.ofMillis(100));
            return consumer.assignment().size() == TOPICS.size();
          });
      for (String topic : TOPICS) {
        var commit = new Commit(group, topic, offset + TOPICS.indexOf(topic), "by " + group);
        consumer.commitSync(
            Map.of(
                new TopicPartition(topic, 0),
                new OffsetAndMetadata(commit.offset(), commit.metadata())));
        commits.add(commit);
      }
    }
  }

  private void move(String untilPhase, Object... options) throws Exception {
    var words = new ArrayList<Object>(List.of("move", "start", "--from=old", "--to=new"));
    words.addAll(List.of(options));
    realm.baton(words.toArray());
    realm.baton("move", "wait", "--phase", untilPhase);
  }

  private static boolean isInPlace(PartitionStatus partition) {
    String phase = topicOf(partition).replaceFirst("\\..*", "");
    return partition.name().startsWith("groups-")
        ? partition.phase().equals("released")
        : !TOPICS.contains(phase) || partition.phase().equals(phase);
  }

  private static String topicOf(PartitionStatus partition) {
    return partition.name().replaceFirst("-0$", "");
  }

  private List<PartitionStatus> partitions() throws Exception {
    String json = realm.baton("status", "--partitions", "--json");
    return List.of(new ObjectMapper().readValue(json, PartitionStatus[].class));
  }

  private void killAndPack(FixtureLedgers ledgers, Path archive) throws Exception {
    Map<String, String> clusters =
        partitions().stream()
            .filter(partition -> TOPICS.contains(topicOf(partition)))
            .collect(Collectors.toMap(FixtureMaker::topicOf, PartitionStatus::cluster));
    Fixture.OpenTransaction open = ledgers.open();
    realm.local("stop", 1001, 2001, "--kill");

    for (String folder : Fixture.DATA_FOLDERS) {
      try (var files = Files.walk(realm.dir().resolve(folder))) {
        assertThat(files).as(folder).anyMatch(it -> it.toString().endsWith(".refs"));
      }
    }

    var passwords = Map.of(Logins.SUPER_USER, password, Fixture.READER, READER_PASSWORD);
    new Fixture(
            passwords, producerId, new TreeMap<>(clusters), messages, commits, ledgers.rows(), open)
        .write(realm.dir());
    Files.createDirectories(Fixture.FOLDER);
    var tar = new ArrayList<Object>(List.of("tar", "-czf", archive, "-C", realm.dir()));
    tar.addAll(List.of("--owner=0", "--group=0", Fixture.CONTENTS));
    tar.addAll(Fixture.DATA_FOLDERS);
    Program.run(tar.toArray());
  }
}
