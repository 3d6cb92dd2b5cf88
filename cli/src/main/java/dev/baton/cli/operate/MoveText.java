package dev.baton.cli.operate;

import dev.baton.cli.console.Table;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.model.Sizes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** A move's plan and its status, for people. */
public final class MoveText {
  private static final int BAR_WIDTH = 20;
  private static final int NAMES_SHOWN = 8;

  private MoveText() {}

  public static String of(MovePlan plan) {
    var text = new StringJoiner("\n\n");
    text.add(
        """
        Move from %s to %s: %,d partitions with %s of history, which is %s with its replicas
        Writes have moved after about %s, and the source is released after about %s\
        """
            .formatted(
                plan.from(),
                plan.to(),
                plan.partitions(),
                Sizes.text(plan.bytes()),
                Sizes.text(plan.replicaBytes()),
                time(plan.handoffSeconds()),
                time(plan.seconds())));
    var checks = new Table("CHECK", "RESULT", "DETAIL");
    for (MovePlan.Check check : plan.checks()) {
      checks.add(check.name(), check.result().name().toLowerCase(Locale.ROOT), check.detail());
    }
    text.add(checks.toString());
    for (MovePlan.Client client : plan.clients()) {
      text.add(
          "%s, %,d connections, such as %s\n  %s"
              .formatted(
                  client.software(),
                  client.connections(),
                  client.example(),
                  client.risk().replace("; ", "\n  ")));
    }
    return text.toString();
  }

  public static String of(MoveStatus move) {
    MoveStatus.Terms terms = move.terms();
    MoveStatus.Progress progress = move.progress();
    var text = new StringJoiner("\n");
    text.add(
        "Move of %s from %s to %s: %s, started %s"
            .formatted(
                selection(terms), move.from(), move.to(), state(move), at(move.startedMs())));
    text.add(phases(move));
    text.add(
        "Handoffs: %d a second%s"
            .formatted(
                progress.handoffsPerSecond(),
                terms.handoffsPerSecond() == 0 ? "" : ", limit " + terms.handoffsPerSecond()));
    text.add(
        "History%s: %s copied and %s left, at %s/s, limit %s/s for each node"
            .formatted(
                terms.copyFirst() ? ", before each seal" : "",
                Sizes.text(progress.copiedBytes()),
                Sizes.text(progress.bytesLeft()),
                Sizes.text(progress.copyBytesPerSecond()),
                Sizes.text(terms.copyBytesPerSecond())));
    if (progress.secondsLeft() > 0) {
      text.add("Time left: about " + time(progress.secondsLeft()));
    }
    if (!move.gate().isEmpty()) {
      text.add("Paused until this passes: " + move.gate());
    }
    move.stuck().forEach(stuck -> text.add("\n" + of(stuck)));
    return text.toString();
  }

  /** One line, for a command that waits. */
  public static String progress(MoveStatus move) {
    String line = phases(move);
    if (!move.gate().isEmpty()) {
      return line + " (paused: " + move.gate() + ")";
    }
    if (!move.stuck().isEmpty()) {
      return line + " (stuck: " + move.stuck().getFirst().cause() + ")";
    }
    if (!move.state().equals("running")) {
      return line + " (" + state(move) + ")";
    }
    long seconds = move.progress().secondsLeft();
    return seconds > 0 ? line + ", about " + time(seconds) + " left" : line;
  }

  /** In the bar, # is released and = is draining. */
  private static String phases(MoveStatus move) {
    int released = BAR_WIDTH * move.released() / Math.max(1, move.total());
    int opened = BAR_WIDTH * (move.released() + move.draining()) / Math.max(1, move.total());
    return "[%s] %d planned, %d shadowing, %d sealed, %d draining, %d released%s%s"
        .formatted(
            "#".repeat(released) + "=".repeat(opened - released) + ".".repeat(BAR_WIDTH - opened),
            move.planned(),
            move.shadowing(),
            move.sealed(),
            move.draining(),
            move.released(),
            move.confirmed() ? "" : " (unconfirmed)",
            move.nodesDown().isEmpty() ? "" : " (nodes " + move.nodesDown() + " are down)");
  }

  private static String state(MoveStatus move) {
    if (!move.state().equals("running")) {
      return move.unsettled() == 0
          ? move.state()
          : "%s, but %d partitions have yet to stop".formatted(move.state(), move.unsettled());
    }
    if (!move.gate().isEmpty()) {
      return "paused by itself";
    }
    return move.confirmed() && move.released() == move.total() ? "done" : "running";
  }

  private static String selection(MoveStatus.Terms terms) {
    if (terms.topics().isEmpty()) {
      return "everything";
    }
    if (terms.topics().equals(List.of("*")) && terms.percent() > 0) {
      return terms.percent() + "% of the partitions";
    }
    return (terms.percent() == 0 ? "" : terms.percent() + "% of ")
        + "topics "
        + some(terms.topics(), terms.topics().size());
  }

  private static String of(MoveStatus.Stuck stuck) {
    return "%,d %s since %s: %s\n  Why: %s\n  What helps: %s"
        .formatted(
            stuck.count(),
            stuck.phase(),
            at(stuck.sinceMs()),
            some(stuck.partitions(), stuck.count()),
            stuck.cause(),
            stuck.remedy());
  }

  private static String some(List<String> names, int count) {
    int shown = Math.min(names.size(), NAMES_SHOWN);
    return String.join(", ", names.subList(0, shown))
        + (shown < count ? " and %,d more".formatted(count - shown) : "");
  }

  private static Instant at(long epochMs) {
    return Instant.ofEpochMilli(epochMs).truncatedTo(ChronoUnit.SECONDS);
  }

  private static String time(long seconds) {
    if (seconds < 120) {
      return seconds + " s";
    }
    long minutes = Math.ceilDiv(seconds, 60);
    return minutes < 120 ? minutes + " min" : "%d h %d min".formatted(minutes / 60, minutes % 60);
  }
}
