package dev.baton.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A process as /proc/PID/stat shows it. {@link ProcessHandle} cannot tell a live process from a
 * frozen one or a zombie.
 *
 * @param identity starts with the pid, and is shared with no other process, past or future
 */
record ProcessStat(long pid, String identity, char state, int threads) {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  // Fields after the command's name; see proc_pid_stat(5).
  private static final int STATE = 0;
  private static final int THREADS = 17;
  private static final int START_TICK = 19;

  static Optional<ProcessStat> of(long pid) throws IOException {
    String line;
    try {
      line = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
    } catch (IOException noSuchProcess) {
      return Optional.empty();
    }
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
    String identity = pid + " " + fields[START_TICK] + " " + Files.readAllLines(BOOT_ID).getFirst();
    return Optional.of(
        new ProcessStat(pid, identity, fields[STATE].charAt(0), Integer.parseInt(fields[THREADS])));
  }

  static Optional<ProcessStat> find(String identity) throws IOException {
    String pid = identity.split(" ", 2)[0];
    return pid.matches("[0-9]{1,10}")
        ? of(Long.parseLong(pid)).filter(stat -> stat.identity.equals(identity))
        : Optional.empty();
  }

  boolean isDead() {
    return state == 'Z' || state == 'X';
  }

  boolean isFrozen() {
    return state == 'T';
  }
}
