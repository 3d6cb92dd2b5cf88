package dev.baton.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.console.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shell scripts stand in for nodes here. */
class NodeProcessTest {
  @TempDir Path dir;
  private NodeProcess process;

  @BeforeEach
  void createNode() throws IOException {
    Files.writeString(dir.resolve(LocalNode.JVM_OPTIONS), "-Xmx64m\n");
    process = new LocalNode(dir, "old", 1001, "packs", "", "", "").process();
  }

  @AfterEach
  void killNode() {
    process.kill();
  }

  @Test
  void aFrozenNodeKeepsItsPidAndCanBeTerminated() throws Exception {
    launch("kill -STOP $$");
    await(() -> !process.isAwake());
    assertThat(process.pid()).isPresent();

    process.terminate();
    await(process::isGone);
    assertThat(process.pid()).isEmpty();
  }

  @Test
  void aStrangerWithTheSamePidIsLeftAlone() throws Exception {
    Process stranger = new ProcessBuilder("sleep", "60").start();
    try {
      String identity = ProcessStat.of(stranger.pid()).orElseThrow().identity();
      Files.writeString(dir.resolve("process"), identity.replaceFirst(" \\d+ ", " 1 "));

      assertThat(process.pid()).isEmpty();
      process.kill();
      assertThat(stranger.waitFor(Duration.ofMillis(200))).isFalse();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void aZombieIsStopped() throws Exception {
    Process parent = new ProcessBuilder("sh", "-c", "sleep 0.5 & echo $!; exec sleep 60").start();
    try {
      long pid = Long.parseLong(parent.inputReader().readLine());
      Files.writeString(dir.resolve("process"), ProcessStat.of(pid).orElseThrow().identity());

      await(process::isGone);
      assertThat(ProcessStat.of(pid).orElseThrow().state()).isEqualTo('Z');
      assertThat(process.pid()).isEmpty();
    } finally {
      parent.destroy();
    }
  }

  @Test
  void aDeathIsExplainedByThatRunsLog() throws Exception {
    launch("echo 'baton: the disk is full'; echo 'INFO stopping'");
    await(process::isGone);
    assertThatThrownBy(process::requireRunning)
        .hasMessageStartingWith("node 1001 stopped: the disk is full");

    launch("exit 1");
    await(process::isGone);
    assertThatThrownBy(process::requireRunning).hasMessageContaining("it logged nothing");
  }

  private void launch(String script) throws IOException {
    Path command = Files.writeString(dir.resolve("baton"), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"));
    process.launch(command);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(Duration.ofSeconds(30));
    while (!condition.call()) {
      deadline.pauseOrFail("the process is not in the expected state");
    }
  }
}
