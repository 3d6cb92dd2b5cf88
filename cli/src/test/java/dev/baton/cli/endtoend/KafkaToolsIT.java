package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kafka's tools work on a realm in mid-move, knowing only the old cluster, and then on the new. */
class KafkaToolsIT {
  /** At the move's pace, this many last for longer than any tool may take. */
  private static final int PARTITIONS = 400;

  private static final int HANDOFFS_PER_SECOND = 2;
  private static final int LINES = 30;

  @RegisterExtension final TestRealm realm = new TestRealm();

  private interface Errand {
    void run(KafkaTools tools) throws Exception;
  }

  @Test
  void workThroughAMove() throws Exception {
    realm.up("old", 3, "--store", "segments");
    realm.up("new", 3, "--store", "packs", "--link", "old");
    Path config = Logins.clientConfig(realm.dir(), Logins.SUPER_USER, Logins.require(realm));
    var tools = new KafkaTools(realm.bootstrap("old"), config);
    together(tools, this::createParcels, this::writeLetters);

    realm.baton(
        "move",
        "start",
        "--from",
        "old",
        "--to",
        "new",
        "--handoffs-per-second",
        HANDOFFS_PER_SECOND);
    Program.await("some partitions have moved", () -> move().get("released").asInt() > 0);
    together(tools, this::manageTopics, this::manageGroups, this::measure, this::manageAccess);
    assertThat(move().get("planned").asInt()).as("partitions yet to move").isPositive();

    realm.baton("move", "limit", "--handoffs-per-second", 400);
    realm.baton("move", "wait", "--phase", "released", "--timeout", "2m");
    realm.local("down", "--cluster", "old");
    var after = new KafkaTools(realm.bootstrap("new"), config);
    assertThat(after.run("consumer-groups --describe --group readers"))
        .contains("readers letters 0 12 30 18 - - -");
  }

  private void createParcels(KafkaTools tools) throws Exception {
    assertThat(tools.run("topics --create --topic parcels --partitions " + PARTITIONS))
        .containsExactly("Created topic parcels.");
  }

  private void writeLetters(KafkaTools tools) throws Exception {
    tools.run("topics --create --topic letters --replication-factor 3 --config retention.ms=-1");
    tools.feed(String.join("\n", letters(0, LINES)), "console-producer --topic letters");
  }

  private void manageTopics(KafkaTools tools) throws Exception {
    tools.run("topics --create --topic orders --partitions 2 --config retention.bytes=5000000");
    tools.run("topics --alter --topic orders --partitions 3");
    tools.run(
        "configs --alter --topic orders --add-config retention.ms=60000 --delete-config retention.bytes");
    assertThat(tools.run("configs --describe --topic orders"))
        .containsExactly(
            "Dynamic configs for topic orders are:",
            "retention.ms=60000 sensitive=false synonyms={DYNAMIC_TOPIC_CONFIG:retention.ms=60000}");
    assertThat(
            tools.refusal("configs --alter --topic orders --add-config remote.storage.enable=true"))
        .contains("Baton has no tiered storage");

    List<String> described = tools.run("topics --describe");
    assertThat(described)
        .anyMatch(
            line ->
                line.matches(
                    "Topic: orders .* PartitionCount: 3 ReplicationFactor: 3 Configs: retention.ms=60000"))
        .anyMatch(
            line -> line.matches("Topic: parcels .* Leader: 100. Replicas: 100.,100.,100. .*"))
        .filteredOn(line -> line.contains("Leader: "))
        .hasSize(PARTITIONS + 3 + 1)
        .anyMatch(line -> line.contains("Leader: 200"))
        // A new leader is listed beside two former members until it has copied the history.
        .filteredOn(line -> !line.matches(".* Replicas: 200.,100.,100. Isr: 100.,100. .*"))
        .hasSizeGreaterThan(PARTITIONS * 3 / 4)
        .allMatch(line -> line.matches(".* Isr: \\d+,\\d+,\\d+ .*"));

    tools.run("topics --delete --topic orders");
    assertThat(tools.run("topics --list")).containsExactly("letters", "parcels");
    assertThat(realm.baton("audit"))
        .containsPattern(Logins.SUPER_USER + " .* done +DeleteTopics \\{\"topic\":\"orders\"");
    assertThat(tools.run("log-dirs --describe --topic-list letters").getLast())
        .containsPattern("\"partition\":\"letters-0\",\"size\":[1-9]");
  }

  private void manageGroups(KafkaTools tools) throws Exception {
    String consume = "console-consumer --topic letters --group readers --from-beginning";
    assertThat(tools.run(consume + " --max-messages 20")).isEqualTo(letters(0, 20));
    assertThat(tools.run("consumer-groups --describe --group readers"))
        .contains("readers letters 0 20 30 10 - - -");
    assertThat(tools.run("consumer-groups --list --state")).contains("readers Empty");

    Path trim = realm.dir().resolve("trim.json");
    Files.writeString(
        trim,
        "{\"version\":1,\"partitions\":[{\"topic\":\"letters\",\"partition\":0,\"offset\":10}]}");
    assertThat(tools.run("delete-records --offset-json-file " + trim))
        .contains("partition: letters-0 low_watermark: 10");
    assertThat(tools.run("get-offsets --topic letters --time 1")).containsExactly("letters:0:10");

    assertThat(
            tools.run(
                "consumer-groups --reset-offsets --group readers --topic letters --to-earliest --execute"))
        .contains("readers letters 0 10");
    assertThat(tools.run(consume + " --max-messages 2 --command-property group.protocol=consumer"))
        .isEqualTo(letters(10, 12));
  }

  private void measure(KafkaTools tools) throws Exception {
    assertThat(
            tools
                .run(
                    "producer-perf-test --topic parcels --num-records 5000 --record-size 500 --throughput 2000")
                .getLast())
        .startsWith("5000 records sent");
    String consumed =
        tools
            .run(
                "consumer-perf-test --topic parcels --group perf --num-records 5000 --timeout 60000")
            .getLast();
    assertThat(consumed.split(", ", -1)[4]).as(consumed).isEqualTo("5000");
    assertThat(
            tools.run("get-offsets --topic parcels").stream()
                .map(line -> Long.parseLong(line.split(":", -1)[2])))
        .hasSize(PARTITIONS)
        .satisfies(ends -> assertThat(ends.stream().mapToLong(end -> end).sum()).isEqualTo(5_000));

    assertThat(tools.run("consumer-groups --delete-offsets --group perf --topic parcels:0"))
        .contains("parcels 0 Successful");
    assertThat(tools.run("consumer-groups --delete --group perf"))
        .containsExactly("Deletion of requested consumer groups ('perf') was successful.");
    assertThat(tools.refusal("consumer-groups --describe --group perf"))
        .contains("Group perf not found");
  }

  private void manageAccess(KafkaTools tools) throws Exception {
    String password = UUID.randomUUID().toString();
    Path scram =
        Files.writeString(
            Files.createTempFile(realm.dir(), "scram", ""), "SCRAM-SHA-256=password=" + password);
    tools.run("configs --alter --user clerk --add-config-file " + scram);
    tools.run("configs --alter --user clerk --add-config producer_byte_rate=1024");
    assertThat(tools.run("configs --describe --user clerk"))
        .anyMatch(line -> line.endsWith("producer_byte_rate=1024.0"))
        .anyMatch(line -> line.endsWith("SCRAM-SHA-256=iterations=4096"));
    var clerk =
        new KafkaTools(tools.bootstrap(), Logins.clientConfig(realm.dir(), "clerk", password));

    String acl = " --allow-principal User:clerk --operation Read --topic letters";
    tools.run("acls --add" + acl);
    assertThat(tools.run("acls --list"))
        .contains("(principal=User:clerk, host=*, operation=READ, permissionType=ALLOW)");
    assertThat(clerk.run("topics --list")).containsExactly("letters");
    assertThat(clerk.refusal("topics --delete --topic letters"))
        .contains("TopicAuthorizationException");
    tools.run("acls --remove --force" + acl);
    assertThat(tools.run("acls --list")).isEmpty();
  }

  private static List<String> letters(int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> "letter " + number).toList();
  }

  private JsonNode move() throws Exception {
    return new ObjectMapper().readTree(realm.baton("move", "status", "--json"));
  }

  private static void together(KafkaTools tools, Errand... errands) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Void>> calls =
          List.of(errands).stream()
              .<Callable<Void>>map(
                  errand ->
                      () -> {
                        errand.run(tools);
                        return null;
                      })
              .toList();
      for (Future<Void> outcome : threads.invokeAll(calls)) {
        outcome.get();
      }
    }
  }
}
