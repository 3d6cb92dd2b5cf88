package dev.baton.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What a Linux host has counted that makes clients wait and is no broker's doing: since it started,
 * or between two readings.
 *
 * @param millis the time that the counts cover
 * @param ticks of all its cores' time
 * @param idleTicks those with nothing to run
 * @param stolenTicks those that a virtual machine's host gave to others
 * @param listenOverflows connections that were dropped because an accept queue was full
 */
public record HostCounters(
    String host,
    long millis,
    long ticks,
    long idleTicks,
    long stolenTicks,
    long synRetransmits,
    long listenOverflows,
    long retransmits,
    long packetsIn,
    long packetsOut) {
  static final Comparator<HostCounters> MOST_STOLEN_FIRST =
      Comparator.comparingDouble(HostCounters::stolenShare).reversed();

  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;

  /** Of the first line of /proc/stat. Guests' time comes after it, and is counted twice. */
  private static final int STEAL_COLUMN = 8;

  private static final String CELLS = "%-26s %7s %7s %12s %13s %11s %15s %16s";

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
              Long.parseLong(cpu[IDLE_COLUMN]) + Long.parseLong(cpu[IO_WAIT_COLUMN]),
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

  static String headings(String first) {
    return CELLS.formatted(
        first,
        "idle",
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
        idleTicks - earlier.idleTicks,
        stolenTicks - earlier.stolenTicks,
        synRetransmits - earlier.synRetransmits,
        listenOverflows - earlier.listenOverflows,
        retransmits - earlier.retransmits,
        packetsIn - earlier.packetsIn,
        packetsOut - earlier.packetsOut);
  }

  private double stolenShare() {
    return (double) stolenTicks / Math.max(1, ticks);
  }

  String cells() {
    return CELLS.formatted(
        "  " + host,
        percent(idleTicks),
        percent(stolenTicks),
        perSecond(packetsIn),
        perSecond(packetsOut),
        retransmits,
        synRetransmits,
        listenOverflows);
  }

  private String percent(long someTicks) {
    return String.format(Locale.ROOT, "%.1f%%", 100.0 * someTicks / Math.max(1, ticks));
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
