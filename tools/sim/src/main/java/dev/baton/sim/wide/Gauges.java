package dev.baton.sim.wide;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Counts each node's traffic, both ways together, and times the tasks of a chosen few. */
final class Gauges implements Witness {
  static final String HEADING =
      "                        envelopes/s      bytes/s  links awake  CPU ms/s  longest task ms";

  /**
   * What one node has done since the gauges were last cleared. Only the CPU times are real.
   *
   * @param strayLinks those that were awake in some second, though they rest while idle, and serve
   *     neither a shared partition nor the catalog or control
   */
  record Load(
      double envelopes,
      double bytes,
      double linksAwake,
      double strayLinks,
      double cpuMs,
      double longestMs) {
    String row(String role) {
      return String.format(
          Locale.ROOT,
          "  %-21s %11.0f %12.0f %12.0f %9.1f %16.1f",
          role,
          envelopes,
          bytes,
          linksAwake,
          cpuMs,
          longestMs);
    }
  }

  private static final class Gauge {
    /** The peers whose last envelope announced no rest. */
    final BitSet awake = new BitSet();

    final BitSet everAwake = new BitSet();
    final BitSet expected = new BitSet();
    long awakeSum;
    long envelopes;
    long bytes;
    boolean timed;
    long cpuNanos;
    long longestNanos;
  }

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Int2ObjectHashMap<Gauge> gauges = new Int2ObjectHashMap<>();
  private int seconds;

  @Override
  public void received(int node, Envelope envelope) {
    int sender = envelope.getFrom().getNode();
    count(of(sender), envelope);
    count(of(node), envelope);
    of(node).awake.set(sender, envelope.getRestBeats() == 0);
    BitSet expected = of(node).expected;
    for (PeerMessage message : Wires.messagesIn(envelope)) {
      if (message.hasRoute()) {
        partnersIn(message.getRoute(), node).forEach(expected::set);
      } else if (isForSharedState(message)) {
        expected.set(sender);
      }
    }
  }

  private static boolean isForSharedState(PeerMessage message) {
    PartitionId partition = PartitionId.unpack(message.getPartition());
    return partition.equals(PartitionId.CATALOG)
        || (partition.isControl() && (message.hasAppend() || message.hasAck()));
  }

  private static List<Integer> partnersIn(Route route, int node) {
    var named = new ArrayList<>(Routes.nodes(route.getLeg()));
    named.addAll(route.getPlanned().getNodesList());
    named.addAll(Routes.formerNodes(route));
    if (named.contains(node)) {
      return named;
    }
    return Routes.partition(route).equals(PartitionId.CATALOG)
        ? List.of(route.getLeader())
        : List.of();
  }

  void expectThoseAwake() {
    gauges.values().forEach(gauge -> gauge.expected.or(gauge.awake));
  }

  /** Reading the thread's clock is too slow to do for every node. */
  void time(Incarnation process) {
    Gauge gauge = of(process.id());
    gauge.timed = true;
    process.wrapTasks(
        task -> {
          long startNanos = threads.getCurrentThreadCpuTime();
          task.run();
          long nanos = threads.getCurrentThreadCpuTime() - startNanos;
          gauge.cpuNanos += nanos;
          gauge.longestNanos = Math.max(gauge.longestNanos, nanos);
        });
  }

  void clear() {
    seconds = 0;
    for (Gauge gauge : gauges.values()) {
      gauge.everAwake.clear();
      gauge.awakeSum = gauge.envelopes = gauge.bytes = gauge.cpuNanos = gauge.longestNanos = 0;
    }
  }

  void secondPassed() {
    seconds++;
    for (Gauge gauge : gauges.values()) {
      gauge.awakeSum += gauge.awake.cardinality();
      gauge.everAwake.or(gauge.awake);
    }
  }

  int seconds() {
    return seconds;
  }

  /** The median of each figure over these nodes, or for CPU over those of them that are timed. */
  Load median(List<Integer> nodes) {
    List<Gauge> all = nodes.stream().map(this::of).toList();
    List<Gauge> timed = all.stream().filter(gauge -> gauge.timed).toList();
    return new Load(
        median(all, gauge -> gauge.envelopes) / seconds,
        median(all, gauge -> gauge.bytes) / seconds,
        median(all, gauge -> gauge.awakeSum) / seconds,
        median(
            all, gauge -> gauge.everAwake.stream().filter(it -> !gauge.expected.get(it)).count()),
        median(timed, gauge -> gauge.cpuNanos) / 1e6 / seconds,
        median(timed, gauge -> gauge.longestNanos) / 1e6);
  }

  private static double median(List<Gauge> some, ToDoubleFunction<Gauge> figure) {
    return some.stream()
        .mapToDouble(figure)
        .sorted()
        .skip(some.size() / 2)
        .findFirst()
        .orElse(Double.NaN);
  }

  private static void count(Gauge gauge, Envelope envelope) {
    gauge.envelopes++;
    gauge.bytes += envelope.getSerializedSize();
  }

  private Gauge of(int node) {
    return gauges.computeIfAbsent(node, (int _) -> new Gauge());
  }
}
