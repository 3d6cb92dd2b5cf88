package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Kafka's own command-line tools, each run as a process. No word may hold a space. */
record KafkaTools(String bootstrap, Path config) {
  static final Path SCRIPT = Path.of("../scripts/kafka-local").toAbsolutePath();

  /** A tool lives for a second, most of which would go to the compiler. */
  private static final Map<String, String> QUICK_START =
      Map.of("KAFKA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData");

  /** Runs a line such as "topics --list", and gives its output with runs of blanks made one. */
  List<String> run(String line) throws IOException, InterruptedException {
    return feed("", line);
  }

  List<String> feed(String input, String line) throws IOException, InterruptedException {
    try (Program tool = start(line)) {
      tool.in().append(input).close();
      String out = tool.awaitSuccess();
      // Several tools exit with 0 whatever has happened. A producer warns when it is sent on.
      assertThat((out + tool.err()).lines())
          .as(line)
          .filteredOn(
              each -> !each.matches(".* WARN .*(NOT_LEADER_OR_FOLLOWER|NotLeaderOrFollower).*"))
          .noneMatch(each -> each.matches(".*(Exception|ERROR|Error:).*"));
      return out.lines()
          .map(each -> each.strip().replaceAll("\\s+", " "))
          .filter(each -> !each.isEmpty())
          .toList();
    }
  }

  /** All that a tool prints when it is refused. */
  String refusal(String line) throws IOException, InterruptedException {
    try (Program tool = start(line)) {
      tool.awaitExit();
      return tool.out() + tool.err();
    }
  }

  Program start(String line) throws IOException {
    var words = new ArrayList<Object>(List.of(SCRIPT, "tool"));
    words.addAll(List.of(line.split(" ")));
    words.addAll(List.of("--bootstrap-server", bootstrap, "--command-config", config));
    return new Program(QUICK_START, words.toArray());
  }
}
