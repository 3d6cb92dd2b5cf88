package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.console.Deadline;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A process that a test runs, with its output kept. Closing it ends it. */
final class Program implements AutoCloseable {
  /** Long enough that only a hang reaches it, even on two busy cores. */
  static final Duration PATIENCE = Duration.ofMinutes(3);

  static final Path BATON = Path.of(System.getProperty("baton.home"), "bin", "baton");

  private final List<String> command;
  private final Path out = Files.createTempFile("baton-test", ".out");
  private final Path err = Files.createTempFile("baton-test", ".err");
  private final Process process;

  Program(Map<String, String> environment, Object... words) throws IOException {
    command = Stream.of(words).map(Object::toString).toList();
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
  }

  static Program start(Object... words) throws IOException {
    return new Program(Map.of(), words);
  }

  /** Runs a command that must succeed, and returns what it printed. */
  static String run(Object... words) throws IOException, InterruptedException {
    try (Program program = start(words)) {
      return program.awaitSuccess();
    }
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(PATIENCE);
    while (!condition.call()) {
      deadline.pauseOrFail("waiting until " + what);
    }
  }

  /** Sends a signal, such as INT or STOP. */
  static void signal(long pid, String name) throws IOException, InterruptedException {
    run("sh", "-c", "kill -s \"$0\" \"$1\"", name, pid);
  }

  Process process() {
    return process;
  }

  Writer in() {
    return process.outputWriter();
  }

  String out() throws IOException {
    return Files.readString(out);
  }

  String err() throws IOException {
    return Files.readString(err);
  }

  /** Waits until the program has printed the text, and fails if it ends first. */
  void awaitOutput(String text) throws Exception {
    await(command + " prints " + text, () -> !process.isAlive() || out().contains(text));
    assertThat(out()).as(err()).contains(text);
  }

  int awaitExit() throws IOException, InterruptedException {
    boolean ended = process.waitFor(PATIENCE);
    assertThat(ended).as("%s ends%n%s%s", command, out(), err()).isTrue();
    return process.exitValue();
  }

  String awaitSuccess() throws IOException, InterruptedException {
    assertThat(awaitExit()).as("exit code of %s%n%s%s", command, out(), err()).isZero();
    return out();
  }

  @Override
  public void close() throws IOException {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly();
    Files.delete(out);
    Files.delete(err);
  }
}
