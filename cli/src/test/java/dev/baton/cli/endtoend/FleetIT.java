package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run on many hosts must tell what went wrong, also when a host does not live to its end. */
class FleetIT {
  private static final String HOST = "127.0.0.1";
  private static final Map<String, String> QUICK =
      Map.of("BATON_JAVA_OPTS", "-XX:TieredStopAtLevel=1");

  @TempDir Path folder;
  private final int port = TestPorts.nextBlock();

  @BeforeEach
  void oneNode() throws Exception {
    Path plan = folder.resolve("plan");
    fleet(
        "plan", plan, "--cluster", "old", "--hosts", HOST, "--listen-by-name", "--base-port", port);
    fleet("start", plan, "--host", HOST, "--dir", folder.resolve("nodes"));
    fleet("init", plan, "--cluster", "old");
  }

  @AfterEach
  void stopIt() throws Exception {
    Program.run(Program.BATON, "local", "down", folder.resolve("nodes"));
  }

  @Test
  void aHostThatIsKilledLeavesItsViolationsWithTheBrokersAnswers() throws Exception {
    try (Program usage =
            Program.start(
                Program.BATON, "fleet", "usage", folder.resolve("nodes"), "--every", "500ms");
        Program sound = load("a");
        Program doomed = load("b")) {
      Program.await("both are warm", () -> exists("a.ready") && exists("b.ready"));
      loseRecordsOfTheSecondHost();
      Program.await("it is logged", () -> doomed.err().contains("EVIDENCE"));
      assertThat(doomed.err()).contains("VIOLATION 1 of RetentionIsKept");
      Program.await(
          "it is in the results",
          () -> Files.readString(folder.resolve("b.json")).contains("verify finds"));
      Program.signal(doomed.process().pid(), "KILL");
      Files.createFile(folder.resolve("stop"));
      sound.awaitSuccess();
      Files.writeString(folder.resolve("usage"), usage.out() + "17 old");
    }

    assertThat(
            failedSummary(
                folder.resolve("a.json"),
                folder.resolve("b.json"),
                "--usage",
                folder.resolve("usage")))
        .contains("FAILED: RetentionIsKept", "process 2 of 2 was not checked to its end")
        .containsPattern("node 1001: start [1-9].*a fetch from [0-9]+ gives OFFSET_OUT_OF_RANGE")
        .containsPattern("/part1 .* [1-9][0-9]* +0 +-[0-9]+ to \\+[0-9]+ ms")
        .contains("verify finds it INTACT on the nodes [1001]")
        .containsPattern("1001 +old +[1-9]");
    assertThat(failedSummary(folder.resolve("a.json"), folder.resolve("never-fetched.json")))
        .contains("there are no results from processes [2] of 2", "never-fetched.json");
  }

  @Test
  void aHostWhoseWorkerDiesStillReportsWhatItKnew() throws Exception {
    try (Program load = load("a")) {
      Program.await("it has results", () -> exists("a.ready") && exists("a.json"));
      load.process().descendants().forEach(ProcessHandle::destroyForcibly);
      Files.createFile(folder.resolve("stop"));

      assertThat(load.awaitExit()).isEqualTo(1);
      assertThat(load.out()).contains("Sent ", "FAILED: Unchecked", "it ended with exit code 137");
    }
  }

  /** To a reader, DeleteRecords looks like a broker that calls young records expired. */
  private void loseRecordsOfTheSecondHost() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", HOST + ":" + port))) {
      String topic =
          admin.listTopics().names().get().stream()
              .filter(name -> name.endsWith("-p2-t0"))
              .findFirst()
              .orElseThrow();
      var all = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1));
      admin.deleteRecords(all).all().get();
    }
  }

  private Program load(String host) throws IOException {
    List<Object> words =
        new ArrayList<>(
            List.of(Program.BATON, "fleet", "load", folder.resolve("plan"), "--host", host));
    String options =
        "--hosts a,b --light --topics 2 --partitions 2 --producers 2 --groups 2 --members 1"
            + " --lagging-groups 0 --rate 200 --warm-up 1s --topic-config retention.ms=600000";
    words.addAll(List.of(options.split(" ", -1)));
    words.addAll(List.of("--ready-file", folder.resolve(host + ".ready")));
    words.addAll(List.of("--results", folder.resolve(host + ".json")));
    words.addAll(List.of("--stop-file", folder.resolve("stop")));
    return new Program(QUICK, words.toArray());
  }

  private boolean exists(String name) {
    return Files.exists(folder.resolve(name));
  }

  private static String failedSummary(Object... arguments) throws Exception {
    try (Program summary = new Program(QUICK, command("summary", arguments))) {
      assertThat(summary.awaitExit()).as(summary.err()).isEqualTo(1);
      return summary.out();
    }
  }

  private static void fleet(String verb, Object... arguments) throws Exception {
    try (Program program = new Program(QUICK, command(verb, arguments))) {
      program.awaitSuccess();
    }
  }

  private static Object[] command(String verb, Object... arguments) {
    List<Object> words = new ArrayList<>(List.of(Program.BATON, "fleet", verb));
    words.addAll(List.of(arguments));
    return words.toArray();
  }
}
