package dev.baton.cli.fleet;

import dev.baton.cli.console.Failure;
import dev.baton.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What a node's process had used at one moment. Its text is one line of a usage file.
 *
 * @param cpuMs since the process started
 */
public record Sample(
    long epochMs, String cluster, int node, long pid, long cpuMs, long residentKb) {
  private static final String RESIDENT = "VmRSS:";

  /** Empty for a node that is not running. */
  public static Optional<Sample> of(LocalNode node) {
    return node.process().pid().flatMap(ProcessHandle::of).flatMap(process -> of(node, process));
  }

  private static Optional<Sample> of(LocalNode node, ProcessHandle process) {
    long pid = process.pid();
    return process
        .info()
        .totalCpuDuration()
        .flatMap(
            cpu ->
                residentKbOf(pid)
                    .map(
                        kb ->
                            new Sample(
                                System.currentTimeMillis(),
                                node.cluster(),
                                node.id(),
                                pid,
                                cpu.toMillis(),
                                kb)));
  }

  public static Sample parse(String line) {
    String[] fields = line.split(" ", -1);
    try {
      return new Sample(
          Long.parseLong(fields[0]),
          fields[1],
          Integer.parseInt(fields[2]),
          Long.parseLong(fields[3]),
          Long.parseLong(fields[4]),
          Long.parseLong(fields[5]));
    } catch (NumberFormatException | ArrayIndexOutOfBoundsException _) {
      throw new Failure("'" + line + "' is not a line of 'baton fleet usage'");
    }
  }

  @Override
  public String toString() {
    return epochMs + " " + cluster + " " + node + " " + pid + " " + cpuMs + " " + residentKb;
  }

  private static Optional<Long> residentKbOf(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
          .filter(line -> line.startsWith(RESIDENT))
          .map(line -> Long.valueOf(line.replaceAll("\\D", "")))
          .findFirst();
    } catch (IOException ended) {
      return Optional.empty();
    }
  }
}
