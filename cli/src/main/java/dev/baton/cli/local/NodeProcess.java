package dev.baton.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.baton.cli.console.Failure;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The process of a local node, which outlives the command that starts it.
 *
 * <p>Pids get reused, so the node's {@code process} file holds the pid together with the boot and
 * the tick at which it started. A process that differs in either is a stranger, and is left alone.
 */
public final class NodeProcess {
  private static final String START_MARKER = "--- started by baton local ---";
  private static final int LOG_TAIL_BYTES = 64 * 1024;
  private static final Pattern ALARM = Pattern.compile("^baton: |ERROR|Error|Exception");

  private final LocalNode node;
  private final Path identityFile;

  NodeProcess(LocalNode node) {
    this.node = node;
    this.identityFile = node.folder().resolve("process");
  }

  /** Empty for a stopped node, even if its parent has yet to collect it. */
  public Optional<Long> pid() {
    return stat().filter(stat -> !stat.isDead()).map(ProcessStat::pid);
  }

  public boolean isRunning() {
    return pid().isPresent();
  }

  /** Whether the node has a process that can answer: one that no signal has frozen. */
  public boolean isAwake() {
    return stat().filter(stat -> !stat.isDead() && !stat.isFrozen()).isPresent();
  }

  /** Whether the process has let go of its ports and files, which takes a moment after it dies. */
  boolean isGone() {
    return stat().map(stat -> stat.isDead() && stat.threads() <= 1).orElse(true);
  }

  /** Starts the node in a session of its own, out of reach of the terminal's signals. */
  void launch(Path batonCommand) throws IOException {
    String config = node.folder().resolve(LocalNode.CONFIG).toString();
    ProcessBuilder builder =
        new ProcessBuilder("setsid", batonCommand.toString(), "node", "--config", config)
            .directory(node.folder().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(node.log().toFile()))
            .redirectErrorStream(true);
    String options =
        String.join(" ", Files.readAllLines(node.folder().resolve(LocalNode.JVM_OPTIONS)));
    builder.environment().merge("BATON_JAVA_OPTS", options, (users, ours) -> ours + " " + users);

    // The marker keeps an earlier run's errors from being taken for this one's.
    Files.writeString(node.log(), START_MARKER + "\n", CREATE, APPEND);
    Process process = builder.start();
    try {
      Files.writeString(
          identityFile, ProcessStat.of(process.pid()).map(ProcessStat::identity).orElse(""));
    } catch (IOException unrecorded) {
      process.destroyForcibly();
      throw unrecorded;
    }
  }

  /** Asks the node to stop. A frozen one would never hear that, so it is killed. */
  void terminate() {
    if (isAwake()) {
      pid().flatMap(ProcessHandle::of).ifPresent(ProcessHandle::destroy);
    } else {
      kill();
    }
  }

  void kill() {
    pid().flatMap(ProcessHandle::of).ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Fails with the cause from the node's log if it is not running. */
  public void requireRunning() throws IOException {
    if (!isRunning()) {
      throw new Failure(
          "node %d stopped: %s (see %s)".formatted(node.id(), lastWords(), node.log()));
    }
  }

  private String lastWords() throws IOException {
    String tail;
    try (RandomAccessFile log = new RandomAccessFile(node.log().toFile(), "r")) {
      byte[] bytes = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
      log.seek(log.length() - bytes.length);
      log.readFully(bytes);
      tail = new String(bytes, UTF_8);
    }
    List<String> lines = tail.lines().filter(line -> line.matches("\\S.*")).toList();
    List<String> lastRun =
        lines.subList(lines.lastIndexOf(START_MARKER) + 1, lines.size()).reversed();
    return lastRun.stream()
        .filter(ALARM.asPredicate())
        .findFirst()
        .or(() -> lastRun.stream().findFirst())
        .map(line -> line.replaceFirst("^baton: ", ""))
        .orElse("it logged nothing");
  }

  private Optional<ProcessStat> stat() {
    try {
      return Files.exists(identityFile)
          ? ProcessStat.find(Files.readString(identityFile))
          : Optional.empty();
    } catch (IOException unreadable) {
      throw new Failure(Failure.describe(unreadable));
    }
  }
}
