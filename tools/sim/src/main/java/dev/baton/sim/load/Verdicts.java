package dev.baton.sim.load;

import dev.baton.sim.hardware.Meter;
import dev.baton.sim.hardware.Purpose;
import dev.baton.sim.load.Second.Kind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Judges a run by what a realm that is short of room should still do. */
final class Verdicts {
  /** Rates are compared over this long, as a thinned node has few messages in a second. */
  static final int WINDOW_SECONDS = 5;

  enum Property {
    /** While it is offered more, each node acknowledges at least 90% of its peak. */
    GOODPUT_NEVER_FALLS,
    /** Waits are as before 3 s after the last disturbance's backlog could have been served. */
    NO_LASTING_COLLAPSE,
    /**
     * A move ends, and gets at most its floor of a full resource while writes pile up behind it.
     */
    BACKGROUND_YIELDS,
    /**
     * No survivor leads over 15% more for a kill, or in a small cluster a fifth above its share.
     */
    FAILURE_SPREADS,
    /** Only a node that has had a fault of its own is deposed, is called slow or hangs up. */
    NO_CASCADE,
    /** No write or delivery waits 3 s, unless the load is more than the realm could carry. */
    THREE_SECONDS
  }

  enum Outcome {
    HOLDS,
    BROKEN,
    UNTRIED
  }

  record Verdict(Outcome outcome, String evidence) {}

  private static final double LEAST_GOODPUT = 0.9;
  private static final int RECOVERY_SECONDS = 3;
  private static final long PROMISE_MS = 3_000;

  /** A wait up to this, or up to twice the usual, counts as normal. */
  private static final long NORMAL_WAIT_MS = 1_000;

  /** The floor of 5%, and as much again for what was already on its way. */
  private static final double MOST_FOR_BACKGROUND = 0.1;

  private static final int HEIRS = 8;
  private static final double SLACK_FOR_HEIRS = 1.2;
  private static final int FAILOVER_SECONDS = 2;

  private final LoadOptions options;
  private final List<Second> warmUp;
  private final List<Second> judged;
  private final List<Disturbances.Kill> kills;
  private final int partitions;

  Verdicts(
      LoadOptions options, List<Second> seconds, List<Disturbances.Kill> kills, int partitions) {
    this.options = options;
    this.kills = kills;
    this.partitions = partitions;
    warmUp = seconds.subList(options.warmUpSeconds - WINDOW_SECONDS, options.warmUpSeconds);
    judged = seconds.subList(options.warmUpSeconds, seconds.size());
  }

  boolean allHold() {
    return Arrays.stream(Property.values()).noneMatch(it -> on(it).outcome == Outcome.BROKEN);
  }

  Verdict on(Property property) {
    return switch (property) {
      case GOODPUT_NEVER_FALLS -> goodput();
      case NO_LASTING_COLLAPSE -> recovery();
      case BACKGROUND_YIELDS -> background();
      case FAILURE_SPREADS -> spread();
      case NO_CASCADE -> cascade();
      case THREE_SECONDS -> promise();
    };
  }

  private Verdict goodput() {
    int lastStart = Math.min(options.surgeSeconds, judged.size()) - WINDOW_SECONDS;
    if (lastStart <= 0
        || !options.control
        || options.kills + options.weakHosts + options.halvedSeconds > 0) {
      return untried("it needs a surge, and no move or fault");
    }
    double least = 1;
    String evidence = "no node's rate fell";
    for (int node = 1; node <= options.oldNodes; node++) {
      int id = node;
      long peak = 0;
      for (int start = 0; start <= lastStart; start++) {
        long count = inWindow(start, it -> it.clients().acknowledgedBy(id));
        peak = Math.max(peak, count);
        boolean hasMore =
            judged.get(start + WINDOW_SECONDS - 1).clients().worstWriteMs() > NORMAL_WAIT_MS;
        if (hasMore && count < least * peak) {
          least = (double) count / peak;
          evidence =
              text(
                  "n%d fell to %.0f%% of its peak of %d a second, from second %d on",
                  node, 100 * least, atFullScale(peak), start);
        }
      }
    }
    return verdict(least >= LEAST_GOODPUT, evidence);
  }

  private Verdict recovery() {
    int calmFrom =
        judged.stream().filter(Second::disturbed).mapToInt(it -> it.number() + 1).max().orElse(0);
    if (calmFrom == 0 || calmFrom + WINDOW_SECONDS > judged.size()) {
      return untried("it needs a storm, a surge or a fault that ends");
    }
    long peak =
        IntStream.rangeClosed(0, judged.size() - WINDOW_SECONDS)
            .mapToLong(start -> inWindow(start, it -> it.clients().acknowledged()))
            .max()
            .orElseThrow();
    double spare = (double) peak / WINDOW_SECONDS - (double) options.rate / options.thinTraffic;
    double servedAt = calmFrom + judged.get(calmFrom - 1).clients().waiting() / Math.max(spare, 1);
    long normalMs = Math.max(NORMAL_WAIT_MS, 2 * worst(warmUp).worstWaitMs());
    // Later waits have causes of their own, which other properties judge.
    int normalAt =
        IntStream.range(calmFrom, judged.size())
            .filter(it -> judged.get(it).worstWaitMs() <= normalMs)
            .findFirst()
            .orElse(judged.size());
    String evidence =
        text(
            "calm from second %d, the backlog could have been served by %.0f, and waits were %s",
            calmFrom,
            servedAt,
            normalAt < judged.size() ? "normal at " + normalAt : "long to the end");
    return normalAt == judged.size() && normalAt <= servedAt + RECOVERY_SECONDS
        ? untried(evidence)
        : verdict(normalAt <= servedAt + RECOVERY_SECONDS, evidence);
  }

  private Verdict background() {
    if (options.control) {
      return untried("it needs a move");
    }
    List<Second> crowded = judged.stream().filter(it -> hog(it) != null).toList();
    if (crowded.size() >= RECOVERY_SECONDS) {
      Second worst = worst(crowded);
      return verdict(
          false,
          text(
              "for %d s writes waited over 1 s beside background work. In second %d: %s",
              crowded.size(), worst.number(), hog(worst)));
    }
    int endedAt = (int) judged.stream().takeWhile(it -> it.moved() < partitions).count();
    boolean ended = endedAt < judged.size();
    return verdict(
        ended, "the move " + (ended ? "ended after " : "had not ended after ") + endedAt + " s");
  }

  /** A full resource of the node with the worst write, of which background work has too much. */
  private static Meter.@Nullable Reading hog(Second second) {
    Second.NodeState node = second.nodes().get(second.clients().worstNode());
    if (node == null || second.clients().worstWriteMs() <= NORMAL_WAIT_MS) {
      return null;
    }
    return node.readings().stream()
        .filter(second.shortages()::contains)
        .filter(it -> it.spent().shareOf(Purpose::isBackground) > MOST_FOR_BACKGROUND)
        .findFirst()
        .orElse(null);
  }

  private Verdict spread() {
    if (kills.isEmpty()
        || !options.control
        || kills.getFirst().second() + FAILOVER_SECONDS > judged.size()) {
      return untried("it needs a kill, and no move");
    }
    Disturbances.Kill kill = kills.getFirst();
    Map<Integer, Long> before = judged.get(kill.second() - 1).led();
    Map<Integer, Long> after = judged.get(kill.second() + FAILOVER_SECONDS - 1).led();
    int heir =
        before.keySet().stream()
            .max(Comparator.comparingDouble(it -> gain(it, before, after)))
            .orElseThrow();
    // A node shares partitions only with other zones. A hash picks each heir from two followers,
    // which among so few leads is worth two standard deviations.
    int heirs =
        Math.min(HEIRS, options.oldNodes - Math.ceilDiv(options.oldNodes, LoadOptions.ZONES));
    double most = SLACK_FOR_HEIRS / heirs + Math.sqrt(2.0 / heirs / before.getOrDefault(heir, 1L));
    double gain = gain(heir, before, after);
    return verdict(
        gain <= most,
        text(
            "n%d led %.0f%% more after n%d's death, where %.0f%% is allowed",
            heir, 100 * gain, kill.node(), 100 * most));
  }

  private static double gain(int node, Map<Integer, Long> before, Map<Integer, Long> after) {
    return (double) after.getOrDefault(node, 0L) / before.getOrDefault(node, 1L) - 1;
  }

  private Verdict cascade() {
    List<Second.Reaction> all = judged.stream().flatMap(it -> it.reactions().stream()).toList();
    List<Second.Reaction> unearned = all.stream().filter(it -> !it.isAtFault()).toList();
    return verdict(
        unearned.isEmpty(), counts(unearned) + " at sound nodes; " + counts(all) + " in all");
  }

  private String counts(List<Second.Reaction> reactions) {
    ToLongFunction<Kind> count = kind -> reactions.stream().filter(it -> it.kind() == kind).count();
    return text(
        "%d elections, %d verdicts and %d hang-ups",
        count.applyAsLong(Kind.ELECTION) * options.thinPartitions,
        count.applyAsLong(Kind.VERDICT),
        count.applyAsLong(Kind.HANG_UP));
  }

  private Verdict promise() {
    Second worst = worst(judged);
    String evidence =
        text(
            "the worst wait was %.2f s, in second %d. The worst write then took %.2f s at n%d: %s",
            worst.worstWaitMs() / 1e3,
            worst.number(),
            worst.clients().worstWriteMs() / 1e3,
            worst.clients().worstNode(),
            worst.clients().worstStages());
    boolean isOverloaded = options.surgeSeconds + options.halvedSeconds > 0 && !options.ample;
    return isOverloaded ? untried(evidence) : verdict(worst.worstWaitMs() < PROMISE_MS, evidence);
  }

  private long inWindow(int start, ToLongFunction<Second> figure) {
    return judged.subList(start, start + WINDOW_SECONDS).stream().mapToLong(figure).sum();
  }

  private long atFullScale(long inWindow) {
    return inWindow * options.thinTraffic / WINDOW_SECONDS;
  }

  private static Second worst(List<Second> seconds) {
    return seconds.stream().max(Comparator.comparingLong(Second::worstWaitMs)).orElseThrow();
  }

  private static Verdict verdict(boolean holds, String evidence) {
    return new Verdict(holds ? Outcome.HOLDS : Outcome.BROKEN, evidence);
  }

  private static Verdict untried(String why) {
    return new Verdict(Outcome.UNTRIED, why);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String text(String format, @Nullable Object... figures) {
    return String.format(Locale.ROOT, format, figures);
  }
}
