package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DemoIT {
  @TempDir Path scratch;

  @AfterEach
  void nothingIsLeft() {
    List<ProcessHandle> left = nodes();
    left.forEach(ProcessHandle::destroyForcibly);
    assertThat(left).isEmpty();
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void movesEverythingAndLosesNothing() throws Exception {
    try (Program demo = startDemo()) {
      assertThat(demo.awaitSuccess()).contains("[7/7", "0 draining");
      demo.out().lines().filter(line -> line.contains("Worst wait")).forEach(System.out::println);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM"})
  void cleansUpAfterASignal(String signal) throws Exception {
    try (Program demo = startDemo()) {
      Program.await(
          "both clusters have nodes", () -> nodes().size() > 3 || !demo.process().isAlive());
      Program.signal(demo.process().pid(), signal);

      assertThat(demo.awaitExit()).isGreaterThan(128);
      assertThat(demo.err()).isEmpty();
    }
  }

  @Test
  void failsAndCleansUpWhenANodeDies() throws Exception {
    try (Program demo = startDemo()) {
      demo.awaitOutput("[1/7");
      Program.await("a node has started", () -> !nodes().isEmpty());
      nodes().getFirst().destroyForcibly();

      assertThat(demo.awaitExit()).isEqualTo(1);
      assertThat(demo.err()).hasLineCount(1).containsPattern("node 100. stopped");
    }
  }

  /**
   * A background job of a shell ignores SIGINT, and so would the demo if a test ran in one. Waits
   * depend on what else the machine is doing, so only a hang fails on them.
   */
  private Program startDemo() throws IOException {
    return new Program(
        Map.of("BATON_JAVA_OPTS", "-Djava.io.tmpdir=" + scratch),
        "env",
        "--default-signal=INT",
        Program.BATON,
        "demo",
        "--max-wait=" + Program.PATIENCE.toSeconds() + "s");
  }

  /** The nodes of this test's demo, which are the processes with a config in its folder. */
  private List<ProcessHandle> nodes() {
    return ProcessHandle.allProcesses()
        .filter(each -> each.info().commandLine().orElse("").contains("--config " + scratch))
        .toList();
  }
}
