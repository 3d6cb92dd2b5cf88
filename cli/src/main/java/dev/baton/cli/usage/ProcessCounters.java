package dev.baton.cli.usage;

import static java.util.Map.entry;

import dev.baton.bench.report.HostCounters;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What Linux has counted of a node's process and its host. Each group of threads has {@code
 * GROUP.runMs} on a core, {@code GROUP.systemMs} of that in the kernel, and {@code GROUP.waitMs}
 * for a core.
 */
final class ProcessCounters {
  /** By how a thread's name begins. The kernel keeps only 15 letters of it. */
  private static final Map<String, String> GROUPS =
      Map.ofEntries(
          entry("protocol", "protocol"),
          entry("peers", "peers"),
          entry("clients", "clients"),
          entry("baton-journal", "journal"),
          entry("baton-storage", "store"),
          entry("baton-reader", "store"),
          entry("transfers", "transfers"),
          entry("C1 Compiler", "compilers"),
          entry("C2 Compiler", "compilers"),
          entry("GC Thread", "collector"),
          entry("G1 ", "collector"));

  // Fields after the command's name; see proc_pid_stat(5).
  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;

  private static final long MS_PER_TICK = 10;
  private static final long NS_PER_MS = 1_000_000;

  private ProcessCounters() {}

  /** Throws if the process has ended. */
  static Map<String, Long> read(long pid) throws IOException {
    Path process = Path.of("/proc", Long.toString(pid));
    var values = new TreeMap<String, Long>();
    String[] stat = afterName(Files.readString(process.resolve("stat")));
    values.put("cpuMs", ticksAsMs(stat, USER_TICKS) + ticksAsMs(stat, SYSTEM_TICKS));
    values.put("residentKb", field(Files.readAllLines(process.resolve("status")), "VmRSS:"));
    List<String> io = Files.readAllLines(process.resolve("io"));
    values.put("readBytes", field(io, "read_bytes:"));
    values.put("writtenBytes", field(io, "write_bytes:"));
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
      threads.forEach(thread -> addThread(thread, values));
    }
    HostCounters.read("").ifPresent(host -> addHost(host, values));
    return values;
  }

  private static void addThread(Path thread, Map<String, Long> values) {
    try {
      String stat = Files.readString(thread.resolve("stat"));
      String name = stat.substring(stat.indexOf('(') + 1);
      for (Map.Entry<String, String> group : GROUPS.entrySet()) {
        if (name.startsWith(group.getKey())) {
          String[] times = Files.readString(thread.resolve("schedstat")).split(" ", -1);
          String prefix = group.getValue();
          values.merge(prefix + ".runMs", Long.parseLong(times[0]) / NS_PER_MS, Long::sum);
          values.merge(prefix + ".waitMs", Long.parseLong(times[1]) / NS_PER_MS, Long::sum);
          values.merge(prefix + ".systemMs", ticksAsMs(afterName(stat), SYSTEM_TICKS), Long::sum);
        }
      }
    } catch (IOException _) {
      // The thread has just ended.
    }
  }

  private static void addHost(HostCounters host, Map<String, Long> values) {
    values.put("host.coresMs", host.ticks() * MS_PER_TICK);
    values.put("host.idleMs", host.idleTicks() * MS_PER_TICK);
    values.put("host.stolenMs", host.stolenTicks() * MS_PER_TICK);
    values.put("host.packets", host.packetsIn() + host.packetsOut());
    values.put("host.retransmits", host.retransmits());
    values.put("host.synRetransmits", host.synRetransmits());
    values.put("host.listenOverflows", host.listenOverflows());
  }

  private static String[] afterName(String stat) {
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
  }

  private static long ticksAsMs(String[] stat, int field) {
    return Long.parseLong(stat[field]) * MS_PER_TICK;
  }

  private static long field(List<String> lines, String name) throws IOException {
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .map(line -> Long.valueOf(line.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow(() -> new IOException("the process has ended, and has no " + name));
  }
}
