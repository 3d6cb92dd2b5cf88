package dev.baton.sim.load;

import dev.baton.core.port.Scale;
import dev.baton.sim.crowd.Figures;
import dev.baton.sim.crowd.Trail;
import dev.baton.sim.hardware.Amounts;
import dev.baton.sim.hardware.DataCenter;
import dev.baton.sim.hardware.Meter;
import dev.baton.sim.load.Second.Kind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Prints a run, with its counts at full scale. */
final class Report {
  /** A shorter wait needs no explaining. */
  private static final long LONG_WAIT_MS = 500;

  private static final double BUSY = 0.6;
  private static final String INDENT = "          ";

  private final Scale scale;
  private final List<Integer> watched;
  private final Consumer<String> out;

  Report(Scale scale, List<Integer> watched, Consumer<String> out) {
    this.scale = scale;
    this.watched = watched;
    this.out = out;
  }

  List<Integer> watched() {
    return watched;
  }

  void heading() {
    out.accept(
        "   s  offered    acked  batches  fetches retries closes  write,s  read,s"
            + " elections verdicts hang-ups handoffs unsettled half-moved  moved  over 90% busy");
  }

  void second(Second second) {
    Figures clients = second.clients();
    second.notes().forEach(note -> out.accept("   * " + note));
    say(
        "%4d %8d %8d %8d %8d %7d %6d %8.2f %7.2f %9d %8d %8d %8d %9d %10d %6d  %s",
        second.number(),
        clients.offered() * scale.traffic(),
        clients.acknowledged() * scale.traffic(),
        clients.batches() * scale.traffic(),
        clients.fetches() * scale.traffic(),
        clients.retries() * scale.traffic(),
        clients.closes() * scale.traffic(),
        clients.worstWriteMs() / 1e3,
        clients.worstDeliveryMs() / 1e3,
        second.count(Kind.ELECTION) * scale.partitions(),
        second.count(Kind.VERDICT),
        second.count(Kind.HANG_UP),
        second.handoffs() * scale.partitions(),
        second.unsettled() * scale.partitions(),
        second.halfMoved() * scale.partitions(),
        second.moved() * scale.partitions(),
        byResource(second.shortages()));
    if (!second.reactions().isEmpty()) {
      out.accept(INDENT + reactions(second));
    }
    if (!watched.isEmpty()) {
      out.accept(INDENT + "partitions led: " + ledAtFullScale(second));
    }
    second.nodes().forEach((node, state) -> explain(node, state, clients));
  }

  void totals(List<Second> all, DataCenter center) {
    List<Second> judged = all.stream().filter(it -> it.number() >= 0).toList();
    double batches = Math.max(1, sum(judged, Figures::batches));
    say(
        "%nA batch's mean wait, in ms: %s.",
        Arrays.stream(Trail.Stage.values())
            .map(
                stage ->
                    stage + " " + Math.round(sum(judged, it -> it.microsIn(stage)) / batches / 1e3))
            .collect(Collectors.joining(", ")));
    say(
        "Disks wrote %d bytes a message, and queues dropped %d simulated packets.",
        center.writtenBytes() / Math.max(1, sum(all, Figures::acknowledged) * scale.traffic()),
        center.droppedPackets());
    List<Meter.Reading> shortages = judged.stream().flatMap(it -> it.shortages().stream()).toList();
    if (!shortages.isEmpty()) {
      say("Seconds over 90%% busy, of all resources together: %s.", byResource(shortages));
    }
  }

  void verdicts(Verdicts verdicts, int messages, long hash) {
    say(
        "All %d simulated messages were read once, in order and in place. The run's hash is %016x.%n",
        messages, hash);
    for (Verdicts.Property property : Verdicts.Property.values()) {
      Verdicts.Verdict verdict = verdicts.on(property);
      say("%-20s %-9s %s", property, verdict.outcome(), verdict.evidence());
    }
  }

  private void explain(int node, Second.NodeState state, Figures clients) {
    boolean isWorst = node == clients.worstNode() && clients.worstWriteMs() >= LONG_WAIT_MS;
    if (isWorst) {
      say("%sthe worst write, at n%d: %s", INDENT, node, clients.worstStages());
    }
    if (isWorst || watched.contains(node)) {
      double least = watched.contains(node) ? Double.MIN_VALUE : BUSY;
      say(
          "%sn%d backlog %.2f%s",
          INDENT,
          node,
          state.backlog(),
          state.readings().stream()
              .filter(it -> it.busy() >= least)
              .map(it -> "; " + it)
              .collect(Collectors.joining()));
    }
  }

  private String ledAtFullScale(Second second) {
    return second.led().entrySet().stream()
        .map(it -> "n" + it.getKey() + " " + it.getValue() * scale.partitions())
        .collect(Collectors.joining(", "));
  }

  private static String reactions(Second second) {
    return second.reactions().stream()
        .sorted(Comparator.comparing(Second.Reaction::kind).thenComparingInt(Second.Reaction::node))
        .map(it -> "n" + it.node() + describe(it.kind()) + (it.isAtFault() ? "" : " with no fault"))
        .distinct()
        .collect(Collectors.joining(", "));
  }

  private static String describe(Kind kind) {
    return switch (kind) {
      case ELECTION -> " is deposed";
      case VERDICT -> " is called slow";
      case HANG_UP -> " hangs up";
    };
  }

  /** How many readings each kind of resource has, and what they were spent on together. */
  private static String byResource(List<Meter.Reading> readings) {
    Map<String, List<Meter.Reading>> kinds =
        readings.stream()
            .collect(
                Collectors.groupingBy(
                    it -> it.meter().resource(), LinkedHashMap::new, Collectors.toList()));
    return kinds.values().stream().map(Report::together).collect(Collectors.joining("; "));
  }

  private static String together(List<Meter.Reading> readings) {
    var spent = new Amounts();
    readings.forEach(it -> spent.add(it.spent(), it.spent().total()));
    String others = readings.size() > 1 ? " and " + (readings.size() - 1) + " more" : "";
    return readings.getFirst().meter() + others + " (" + spent + ")";
  }

  private static long sum(List<Second> seconds, ToLongFunction<Figures> figure) {
    return seconds.stream().map(Second::clients).mapToLong(figure).sum();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void say(String format, Object... figures) {
    out.accept(String.format(Locale.ROOT, format, figures).stripTrailing());
  }
}
