package dev.baton.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.baton.cli.console.Failure;
import dev.baton.files.SmallFiles;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The process of a local node or signpost, which outlives the command that starts it.
 *
 * <p>Pids get reused, so the node's {@code process} file holds the pid together with the boot and
 * the tick at which it started. A process that differs in either is a stranger, and is left alone.
 */
public final class NodeProcess {
  private static final String START_MARKER = "--- started by baton local ---";
  private static final int LOG_TAIL_BYTES = 64 * 1024;
  private static final Pattern ALARM = Pattern.compile("^baton: |ERROR|Error|Exception");

  private final String name;
  private final Path folder;
  private final Path log;
  private final Path identityFile;

  NodeProcess(LocalNode node) {
    this("node " + node.id(), node.folder(), node.log());
  }

  NodeProcess(String name, Path folder, Path log) {
    this.name = name;
    this.folder = folder;
    this.log = log;
    this.identityFile = folder.resolve("process");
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

  void launch(Path batonCommand) throws IOException {
    String options =
        SmallFiles.read(folder.resolve(LocalNode.JVM_OPTIONS)).strip().replaceAll("\\R", " ");
    launch(batonCommand, options, "node", "--config", folder.resolve(LocalNode.CONFIG).toString());
  }

  /** Starts the command in a session of its own, out of reach of the terminal's signals. */
  void launch(Path batonCommand, String options, String... arguments) throws IOException {
    var command = new ArrayList<>(List.of("setsid", batonCommand.toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    builder.environment().merge("BATON_JAVA_OPTS", options, (users, ours) -> ours + " " + users);

    // The marker keeps an earlier run's errors from being taken for this one's.
    Files.writeString(log, START_MARKER + "\n", CREATE, APPEND);
    Process process = builder.start();
    try {
      Files.writeString(
          identityFile, ProcessStat.of(process.pid()).map(ProcessStat::identity).orElse(""));
    } catch (IOException unrecorded) {
      process.destroyForcibly();
      throw unrecorded;
    }
  }

  /** Notes that the node runs inside that process. */
  void runsIn(NodeProcess host) throws IOException {
    Files.writeString(identityFile, Files.readString(host.identityFile));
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
      throw new Failure("%s stopped: %s (see %s)".formatted(name, lastWords(), log));
    }
  }

  private String lastWords() throws IOException {
    String tail;
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
      byte[] bytes = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - bytes.length);
      file.readFully(bytes);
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
