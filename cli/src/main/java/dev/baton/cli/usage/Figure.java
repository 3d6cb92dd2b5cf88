package dev.baton.cli.usage;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** One thing that the tables say of a node over a span of time. */
public record Figure(String name, int decimals, ToDoubleFunction<NodeUsage> of) {
  public static final Figure WRITE_WAIT =
      new Figure("mean write wait, ms", 0, node -> node.ratio("writeWaitMs", "writes"));

  static final Figure CORES = cores("cores", "cpuMs");
  static final Figure LOOP_BUSY = percent("protocol loop on a core, %", "protocol.runMs");
  static final Figure LOOP_WAITS = percent("protocol loop awaiting a core, %", "protocol.waitMs");
  static final Figure SYNCING = percent("journal writing and syncing, %", "syncMs");
  static final Figure WRITTEN = megabytes("written, MB/s", "writtenBytes");
  static final Figure IDLE = ofHost("host idle, %", "host.idleMs");
  static final Figure STOLEN = ofHost("host stolen, %", "host.stolenMs");
  static final Figure PACKETS = rate("host packets/s", "host.packets");
  static final Figure RETRANSMITS = rate("host retransmits/s", "host.retransmits");
  static final Figure LED = highest("most partitions led", "led", 1);

  /** Enough to tell which resource a node was short of. */
  static final List<Figure> BRIEF =
      List.of(
          WRITE_WAIT,
          LED,
          LOOP_BUSY,
          LOOP_WAITS,
          SYNCING,
          WRITTEN,
          IDLE,
          STOLEN,
          PACKETS,
          RETRANSMITS);

  static final List<Figure> ALL =
      List.of(
          rate("writes/s", "writes"),
          WRITE_WAIT,
          LED,
          CORES,
          LOOP_BUSY,
          percent("  of that in the kernel, %", "protocol.systemMs"),
          LOOP_WAITS,
          highest("its longest turn, ms", "longestTurnMs", 1),
          cores("peer loop, cores", "peers.runMs"),
          cores("client loops, cores", "clients.runMs"),
          cores("  of that in the kernel", "clients.systemMs"),
          cores("client loops awaiting a core", "clients.waitMs"),
          cores("journal, cores", "journal.runMs"),
          cores("store, cores", "store.runMs"),
          cores("transfers, cores", "transfers.runMs"),
          cores("compilers, cores", "compilers.runMs"),
          cores("collector, cores", "collector.runMs"),
          SYNCING,
          WRITTEN,
          megabytes("read, MB/s", "readBytes"),
          megabytes("history copied, MB/s", "copiedBytes"),
          rate("requests deferred/s", "deferred"),
          highest("peak resident, MB", "residentKb", 1024 / 1e6),
          IDLE,
          STOLEN,
          PACKETS,
          RETRANSMITS,
          rate("host SYN retransmits/s", "host.synRetransmits"),
          rate("host listen overflows/s", "host.listenOverflows"));

  String text(NodeUsage node) {
    return String.format(Locale.ROOT, "%." + decimals + "f", of.applyAsDouble(node));
  }

  private static Figure rate(String name, String counter) {
    return new Figure(name, 0, node -> node.perSecond(counter));
  }

  private static Figure megabytes(String name, String counter) {
    return new Figure(name, 0, node -> node.perSecond(counter) / 1e6);
  }

  private static Figure cores(String name, String counterMs) {
    return new Figure(name, 2, node -> node.perSecond(counterMs) / 1e3);
  }

  private static Figure percent(String name, String counterMs) {
    return new Figure(name, 0, node -> node.perSecond(counterMs) / 10);
  }

  private static Figure ofHost(String name, String counterMs) {
    return new Figure(name, 0, node -> 100 * node.ratio(counterMs, "host.coresMs"));
  }

  private static Figure highest(String name, String gauge, double scale) {
    return new Figure(name, 0, node -> scale * (double) node.values(gauge).max().orElse(0));
  }
}
