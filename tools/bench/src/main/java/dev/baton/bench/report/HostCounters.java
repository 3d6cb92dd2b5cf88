package dev.baton.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What a Linux host has counted that makes clients wait and is no broker's doing: since it started,
 * or between two readings.
 *
 * @param millis the time that the counts cover
 * @param ticks of all its cores' time
 * @param stolenTicks those that a virtual machine's host gave to others
 * @param listenOverflows connections that were dropped because an accept queue was full
 */
public record HostCounters(
    String host,
    long millis,
    long ticks,
    long stolenTicks,
    long synRetransmits,
    long listenOverflows,
    long retransmits,
    long packetsIn,
    long packetsOut) {
  static final Comparator<HostCounters> MOST_STOLEN_FIRST =
      Comparator.comparingDouble(HostCounters::stolenPercent).reversed();

  /** Of the first line of /proc/stat. Guests' time comes after it, and is counted twice. */
  private static final int STEAL_COLUMN = 8;

  private static final String CELLS = "%-26s %7s %12s %13s %11s %15s %16s";

  /**
   * Empty where there is no /proc.
   *
   * @param role follows the host's own name, which machines from one image may share
   */
  public static Optional<HostCounters> read(String role) {
    return read(Path.of("/proc"), role);
  }

  static Optional<HostCounters> read(Path proc, String role) {
    try {
      String[] cpu = Files.readAllLines(proc.resolve("stat")).getFirst().split(" +", -1);
      List<String> tcp = Files.readAllLines(proc.resolve("net/snmp"));
      List<String> extended = Files.readAllLines(proc.resolve("net/netstat"));
      return Optional.of(
          new HostCounters(
              Files.readString(proc.resolve("sys/kernel/hostname")).strip() + "/" + role,
              Math.round(
                  1e3
                      * Double.parseDouble(
                          Files.readString(proc.resolve("uptime")).split(" ", -1)[0])),
              Arrays.stream(cpu, 1, STEAL_COLUMN + 1).mapToLong(Long::parseLong).sum(),
              Long.parseLong(cpu[STEAL_COLUMN]),
              counter(extended, "TCPSynRetrans"),
              counter(extended, "ListenOverflows"),
              counter(tcp, "RetransSegs"),
              counter(tcp, "InSegs"),
              counter(tcp, "OutSegs")));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** One row for each, from the host that lost most of its cores. */
  public static String table(String heading, List<HostCounters> hosts) {
    return headings(heading)
        + "\n"
        + hosts.stream()
            .sorted(MOST_STOLEN_FIRST)
            .map(each -> each.cells() + "\n")
            .collect(Collectors.joining());
  }

  static String headings(String first) {
    return CELLS.formatted(
        first,
        "stolen",
        "packets in/s",
        "packets out/s",
        "retransmits",
        "SYN retransmits",
        "listen overflows");
  }

  public HostCounters since(HostCounters earlier) {
    return new HostCounters(
        host,
        millis - earlier.millis,
        ticks - earlier.ticks,
        stolenTicks - earlier.stolenTicks,
        synRetransmits - earlier.synRetransmits,
        listenOverflows - earlier.listenOverflows,
        retransmits - earlier.retransmits,
        packetsIn - earlier.packetsIn,
        packetsOut - earlier.packetsOut);
  }

  private double stolenPercent() {
    return 100.0 * stolenTicks / Math.max(1, ticks);
  }

  String cells() {
    String stolen = String.format(Locale.ROOT, "%.1f%%", stolenPercent());
    return CELLS.formatted(
        "  " + host,
        stolen,
        perSecond(packetsIn),
        perSecond(packetsOut),
        retransmits,
        synRetransmits,
        listenOverflows);
  }

  private long perSecond(long count) {
    return count * 1_000 / Math.max(1, millis);
  }

  /** In these files a line of names is followed by a line of their values. */
  private static long counter(List<String> lines, String name) {
    for (int n = 0; n + 1 < lines.size(); n += 2) {
      int column = List.of(lines.get(n).split(" ", -1)).indexOf(name);
      if (column >= 0) {
        return Long.parseLong(lines.get(n + 1).split(" ", -1)[column]);
      }
    }
    return 0;
  }
}
