package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.local.NodeListing;
import dev.baton.core.api.RealmStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A local realm of real processes for one test, driven through the packaged command as a user
 * would. It always stops its nodes. After a failure it prints the end of their logs, and keeps its
 * folder.
 */
final class TestRealm implements BeforeEachCallback, AfterEachCallback {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int LOG_LINES = 30;
  private static final int FLOOD_LINES = 3_000;
  private static final Pattern HARM = Pattern.compile("^\\S+ ERROR |OutOf\\w*MemoryError");

  private final int basePort = TestPorts.nextBlock();
  private Path dir;

  @Override
  public void beforeEach(ExtensionContext test) throws IOException {
    dir = Files.createTempDirectory("baton-" + test.getRequiredTestMethod().getName());
  }

  @Override
  public void afterEach(ExtensionContext test) throws Exception {
    local("down");
    if (test.getExecutionException().isEmpty()) {
      Program.run("rm", "-r", dir);
      return;
    }
    for (NodeListing node : nodes()) {
      Path log = Path.of(node.data()).resolveSibling("node.log");
      System.err.println(Program.run("tail", "-v", "-n", LOG_LINES, log));
    }
  }

  Path dir() {
    return dir;
  }

  /**
   * Runs {@code baton local up}, as in {@code up("new", 5, "--link", "old")}. As in production, a
   * missing topic stays missing.
   */
  void up(String cluster, int nodes, Object... options) throws IOException, InterruptedException {
    local(
        "up",
        join(
            List.of(
                "--cluster",
                cluster,
                "--nodes",
                nodes,
                "--base-port",
                basePort,
                "--no-auto-create"),
            options));
  }

  /** Runs {@code baton local VERB DIR ...}, which must succeed. */
  String local(String verb, Object... arguments) throws IOException, InterruptedException {
    return Program.run(join(List.of(Program.BATON, "local", verb, dir), arguments));
  }

  /** Runs {@code baton ... --local DIR}, which must succeed. */
  String baton(Object... words) throws IOException, InterruptedException {
    return Program.run(join(List.of(join(List.of(Program.BATON), words)), "--local", dir));
  }

  /** Runs {@code baton ...}, which must fail, and returns all that it printed. */
  String refusal(Object... words) throws Exception {
    Object[] line =
        Stream.of(List.of(Program.BATON), List.of(words), List.of("--local", dir))
            .flatMap(List::stream)
            .toArray();
    try (Program command = Program.start(line)) {
      assertThat(command.awaitExit()).as(command.out()).isNotZero();
      return command.out() + command.err();
    }
  }

  List<NodeListing> nodes() throws IOException, InterruptedException {
    return List.of(JSON.readValue(local("nodes", "--json"), NodeListing[].class));
  }

  NodeListing node(int id) throws IOException, InterruptedException {
    return nodes().stream().filter(node -> node.id() == id).findFirst().orElseThrow();
  }

  String bootstrap(String cluster) throws IOException, InterruptedException {
    return String.join(
        ",",
        nodes().stream().filter(n -> n.cluster().equals(cluster)).map(NodeListing::kafka).toList());
  }

  RealmStatus status() throws IOException, InterruptedException {
    return JSON.readValue(baton("status", "--json"), RealmStatus.class);
  }

  /** Sends a signal, such as KILL, STOP or CONT, to a node that must be running. */
  void signal(int id, String name) throws IOException, InterruptedException {
    Long pid = node(id).pid();
    assertThat(pid).as("pid of node %d", id).isNotNull();
    Program.signal(pid, name);
  }

  /** Waits until every partition has a leader and all its members, so that one more may fail. */
  void awaitHealthy() throws Exception {
    Program.await(
        "no partition is unavailable, degraded or moving",
        () -> {
          RealmStatus status = status();
          return status.unavailable() == 0 && status.degraded() == 0 && status.moving() == 0;
        });
  }

  /** Ends running nodes as a crash would. */
  void kill(Object... ids) throws IOException, InterruptedException {
    local("stop", join(List.of("--kill"), ids));
  }

  /** Every node runs, and its log has no error and no flood. */
  void assertUnharmed() throws IOException, InterruptedException {
    for (NodeListing node : nodes()) {
      List<String> log = Files.readAllLines(Path.of(node.data()).resolveSibling("node.log"));
      assertThat(log.stream().filter(HARM.asPredicate())).as("node %d", node.id()).isEmpty();
      assertThat(log.size()).as("lines that node %d has logged", node.id()).isLessThan(FLOOD_LINES);
      assertThat(node.pid()).as("the process of node %d", node.id()).isNotNull();
    }
  }

  private static Object[] join(List<?> first, Object... rest) {
    return Stream.concat(first.stream(), Stream.of(rest)).toArray();
  }
}
