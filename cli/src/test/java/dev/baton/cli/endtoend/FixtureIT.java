package dev.baton.cli.endtoend;

import static dev.baton.cli.endtoend.Fixture.Fate.COMMITTED;
import static dev.baton.cli.endtoend.Fixture.Fate.OPEN;
import static dev.baton.cli.endtoend.Fixture.Fate.REPLACED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.cli.endtoend.Fixture.Commit;
import dev.baton.cli.endtoend.Fixture.Fate;
import dev.baton.cli.endtoend.Fixture.Message;
import dev.baton.cli.endtoend.Fixture.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Disks that an earlier build left in mid-move must open whole, and the move must then end. */
@Order(1)
class FixtureIT {
  @RegisterExtension final TestRealm realm = new TestRealm();
  private Fixture fixture;

  /** What each topic must hold, in order. */
  private final Map<String, List<Message>> logs = new HashMap<>();

  private final List<Commit> commits = new ArrayList<>();
  private long pending;
  private boolean hasOpenCommitted;

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(Fixture.FOLDER)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void opensWholeAndFinishesTheMove(Path archive) throws Exception {
    startOn(archive);
    expectWhatIsDueBy(System.currentTimeMillis());
    assertThat(realm.baton("move", "status")).contains("from old to new: running");
    String partitions = realm.baton("status", "--partitions");
    fixture
        .clusters()
        .forEach(
            (topic, cluster) -> assertThat(partitions).containsPattern(topic + "-0 +" + cluster));
    checkContents();
    checkProducer("old");

    realm.baton("move", "limit", "--copy-rate", "100MB");
    realm.baton("move", "wait");
    assertThat(realm.baton("move", "report")).contains("partitions are intact");
    realm.baton("retire", "old", "--wait");
    realm.local("stop", 1001, "--kill");
    checkContents();
    checkProducer("new");
    if (fixture.open() != null) {
      commitOpenTransaction();
      checkContents();
    }
  }

  /** Makes a realm for its configs and free ports, and puts the archive's disks in it. */
  private void startOn(Path archive) throws Exception {
    realm.up("old", 1, "--store", "segments", "--heap", "256m");
    realm.up("new", 1, "--store", "packs", "--heap", "256m", "--link", "old");
    realm.local("stop", 1001, 2001, "--kill");
    for (String folder : Fixture.DATA_FOLDERS) {
      Path data = realm.dir().resolve(folder);
      Program.run("rm", "-r", data);
      Files.writeString(data.resolveSibling("node.properties"), Logins.NODE_SETTING, APPEND);
    }
    Program.run("tar", "-xzf", archive, "-C", realm.dir());
    fixture = Fixture.read(realm.dir());
    commits.addAll(fixture.commits());
    realm.local("start", 1001, 2001);
    Program.await("every partition has a leader", () -> realm.status().unavailable() == 0);
  }

  /** Scheduled messages that have come due since the kill follow all the others. */
  private void expectWhatIsDueBy(long nowMs) {
    for (String topic : fixture.clusters().keySet()) {
      List<Message> sent = fixture.messagesOf(topic);
      var log = new ArrayList<>(sent.stream().filter(message -> !message.scheduled()).toList());
      sent.stream()
          .filter(message -> message.scheduled() && message.dueMs() <= nowMs)
          .forEach(message -> log.add(message.at(log.size())));
      logs.put(topic, log);
      pending += sent.size() - log.size();
    }
  }

  private void checkContents() throws Exception {
    Program.await(pending + " messages are pending", () -> realm.status().scheduled() == pending);
    var settings = Logins.settings(realm, Fixture.READER, fixture.passwords().get(Fixture.READER));
    logs.forEach((topic, log) -> assertThat(read(settings, topic)).containsExactlyElementsOf(log));
    fixture.rows().stream()
        .collect(Collectors.groupingBy(Row::topic))
        .forEach((topic, rows) -> checkRows(settings, topic, rows));

    var stored = new ArrayList<Commit>();
    try (Admin admin = Admin.create(settings)) {
      for (GroupListing listing : admin.listGroups().all().get()) {
        String group = listing.groupId();
        admin
            .listConsumerGroupOffsets(group)
            .partitionsToOffsetAndMetadata()
            .get()
            .forEach(
                (partition, at) ->
                    stored.add(new Commit(group, partition.topic(), at.offset(), at.metadata())));
      }
    }
    assertThat(stored).containsExactlyInAnyOrderElementsOf(commits);
  }

  /** Nothing is withdrawn, nothing aborted or open is shown, and nothing compacted comes back. */
  private void checkRows(Map<String, Object> settings, String topic, List<Row> rows) {
    Set<Fate> due = hasOpenCommitted ? Set.of(COMMITTED, OPEN) : Set.of(COMMITTED);
    Set<Fate> allowed = EnumSet.copyOf(due);
    allowed.add(REPLACED);

    assertThat(Fixture.readTopic(settings, topic, true))
        .as(topic)
        .map(it -> tuple(it.offset(), it.key(), it.value()))
        .doesNotHaveDuplicates()
        .containsAll(tuples(rows, due))
        .isSubsetOf(tuples(rows, allowed));
    assertThat(Fixture.readTopic(settings, topic, false))
        .as(topic)
        .map(it -> tuple(it.offset(), it.key(), it.value()))
        .containsAll(tuples(rows, Set.of(COMMITTED, OPEN)))
        .isSubsetOf(tuples(rows, EnumSet.allOf(Fate.class)));
  }

  private static List<Tuple> tuples(List<Row> rows, Set<Fate> fates) {
    return rows.stream()
        .filter(it -> fates.contains(it.fate()))
        .map(it -> tuple(it.offset(), it.key(), it.value()))
        .toList();
  }

  private void commitOpenTransaction() throws Exception {
    String password = fixture.passwords().get(Logins.SUPER_USER);
    try (var producer = new FixtureProducer(realm.bootstrap("new"), password)) {
      producer.commit(fixture.open());
    }
    try (Admin admin = Admin.create(Logins.settings(realm, Logins.SUPER_USER, password))) {
      String id = fixture.open().id();
      Program.await(
          "its markers are written",
          () ->
              admin.describeTransactions(List.of(id)).description(id).get().state()
                  == TransactionState.COMPLETE_COMMIT);
    }
    hasOpenCommitted = true;
    Commit offset = fixture.open().offset();
    commits.replaceAll(it -> it.group().equals(offset.group()) ? offset : it);
  }

  /**
   * The old producer's retry is known for one, its next batch is taken, and its id is not reused.
   */
  private void checkProducer(String cluster) throws Exception {
    String password = fixture.passwords().get(Logins.SUPER_USER);
    try (var producer = new FixtureProducer(realm.bootstrap(cluster), password)) {
      for (var log : logs.values()) {
        Message last =
            log.reversed().stream().filter(it -> !it.scheduled()).findFirst().orElseThrow();
        assertThat(producer.send(fixture.producerId(), last)).isEqualTo(last);

        var next =
            new Message(last.topic(), last.sequence() + 1, log.size(), last.timestampMs(), 0, "on");
        assertThat(producer.send(fixture.producerId(), next)).isEqualTo(next);
        log.add(next);
      }
      assertThat(producer.newProducerId()).isNotEqualTo(fixture.producerId());
    }
  }

  private static List<Message> read(Map<String, Object> settings, String topic) {
    return Fixture.readTopic(settings, topic, false).stream().map(FixtureIT::messageOf).toList();
  }

  private static Message messageOf(ConsumerRecord<String, String> record) {
    int slash = record.key().indexOf('/');
    Header due = record.headers().lastHeader(FixtureProducer.DELIVER_AT);
    return new Message(
        record.key().substring(0, slash),
        Integer.parseInt(record.key().substring(slash + 1)),
        record.offset(),
        record.timestamp(),
        due == null ? 0 : Long.parseLong(new String(due.value(), UTF_8)),
        record.value());
  }
}
