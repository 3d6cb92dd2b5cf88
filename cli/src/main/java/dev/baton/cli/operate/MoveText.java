package dev.baton.cli.operate;

import dev.baton.cli.console.Table;
import dev.baton.core.api.HoldLag;
import dev.baton.core.api.MoveCounts;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.model.Sizes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** A move's plan and its status, for people. */
public final class MoveText {
  private static final int BAR_WIDTH = 20;
  private static final int NAMES_SHOWN = 8;
  private static final int TOPICS_SHOWN = 40;

  private MoveText() {}

  public static String ofChecks(List<MovePlan.Check> all) {
    var checks = new Table("CHECK", "RESULT", "DETAIL");
    for (MovePlan.Check check : all) {
      check
          .detail()
          .lines()
          .forEach(
              cause ->
                  checks.add(check.name(), check.result().name().toLowerCase(Locale.ROOT), cause));
    }
    return checks.toString();
  }

  public static String of(MovePlan plan) {
    var text = new StringJoiner("\n\n");
    text.add(
        """
        Move from %s to %s: %,d partitions%s
        History: %s to copy%s
        Writes have moved after about %s, and the source is %s after about %s%s\
        """
            .formatted(
                plan.from(),
                plan.to(),
                plan.partitions(),
                plan.counts() == null
                    ? ""
                    : " (" + of(plan.counts(), "; %,d more are there already") + ")",
                plan.replicaBytes() == 0 ? "nothing" : Sizes.text(plan.replicaBytes()),
                plan.replicaBytes() == 0 ? "" : ", counting every replica",
                time(plan.handoffSeconds()),
                plan.hold() ? "held" : "released",
                time(plan.seconds()),
                plan.limitedBy() == null ? "" : "\nThe copy is limited by " + plan.limitedBy()));
    if (plan.topics() != null && !plan.topics().isEmpty()) {
      text.add(of(plan.topics()));
    }
    text.add(ofChecks(plan.checks()));
    for (MovePlan.Client client : plan.clients()) {
      text.add(
          "%s, %,d connections, such as %s\n  %s%s"
              .formatted(
                  client.software(),
                  client.connections(),
                  client.example(),
                  client.risk().replace("; ", "\n  "),
                  idsOf(client)));
    }
    return text.toString();
  }

  private static String idsOf(MovePlan.Client client) {
    if (client.clientIds() == null || client.clientIds().isEmpty()) {
      return "";
    }
    return "\n  client ids: \"%s\"%s"
        .formatted(
            String.join("\", \"", client.clientIds()), client.moreClientIds() ? " and more" : "");
  }

  public static String of(MoveStatus move) {
    MoveStatus.Terms terms = move.terms();
    MoveStatus.Progress progress = move.progress();
    var text = new StringJoiner("\n");
    text.add("Move %s: %s, started %s".formatted(name(move), state(move), at(move.startedMs())));
    text.add(phases(move));
    if (move.counts() != null) {
      text.add("Partitions: " + of(move.counts(), "; %,d more were there already"));
    }
    text.add(
        "Handoffs: %d a second%s"
            .formatted(
                progress.handoffsPerSecond(),
                terms.handoffsPerSecond() == 0 ? "" : ", limit " + terms.handoffsPerSecond()));
    if (progress.waitsFor() != null) {
      text.add("The next handoffs wait for " + progress.waitsFor());
    }
    text.add(
        "History%s: %s copied and %s left, at %s/s, limit %s/s for each node"
            .formatted(
                terms.copyFirst() ? ", before each seal" : "",
                Sizes.text(progress.copiedBytes()),
                Sizes.text(progress.bytesLeft()),
                Sizes.text(progress.copyBytesPerSecond()),
                Sizes.text(terms.copyBytesPerSecond())));
    MoveStatus.Link link = progress.link();
    if (link != null) {
      text.add(
          "Link: round trip %d ms (%d with no queue); nodes send %s/s to %s and %s/s back%s"
              .formatted(
                  link.roundTripMs(),
                  link.leastRoundTripMs(),
                  Sizes.text(link.toTarget()),
                  move.to(),
                  Sizes.text(link.toSource()),
                  link.limit() == 0
                      ? ""
                      : ", limit %s/s each way".formatted(Sizes.text(link.limit()))));
    }
    if (progress.secondsLeft() > 0) {
      text.add("Time left: about " + time(progress.secondsLeft()));
    }
    if (move.wayBack() != null) {
      addWayBack(text, move, move.wayBack());
    }
    if (move.onKafka() != null) {
      addNames(text, "Written directly on Kafka", move.onKafka().topics());
      addNames(text, "Groups with members on Kafka", move.onKafka().groups());
    }
    if (!move.gate().isEmpty()) {
      text.add("Paused until this passes: " + move.gate());
    }
    move.stuck().forEach(stuck -> text.add("\n" + of(stuck)));
    return text.toString();
  }

  /** What follows the word "move". */
  public static String name(MoveStatus move) {
    return "%d, %s %s from %s to %s"
        .formatted(
            move.id(),
            move.terms().back() ? "undoing the wave of" : "of",
            selection(move.terms()),
            move.from(),
            move.to());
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
    if (move.progress().waitsFor() != null && move.progress().handoffsPerSecond() == 0) {
      return line + " (waits for " + move.progress().waitsFor() + ")";
    }
    long seconds = move.progress().secondsLeft();
    return seconds > 0 ? line + ", about " + time(seconds) + " left" : line;
  }

  private static void addNames(StringJoiner text, String heading, List<String> names) {
    if (!names.isEmpty()) {
      text.add(
          heading
              + ": "
              + String.join(", ", names).replaceAll("\\p{Cc}", "?")
              + (names.size() == MoveStatus.OnKafka.MAX_NAMES ? ", and perhaps more" : ""));
    }
  }

  private static void addWayBack(StringJoiner text, MoveStatus move, MoveStatus.WayBack back) {
    if (!move.terms().back() && back.partitions() > 0) {
      text.add("Going back: " + cost(move, back));
    }
    if (back.heldPartitions() > 0) {
      text.add(
          "Hold: standbys%s keep %s of %,d partitions until %s"
              .formatted(
                  back.lag() == null ? "" : " are " + back.lag().describe() + ", and",
                  Sizes.text(back.heldBytes()),
                  back.heldPartitions(),
                  move.terms().hold() ? "baton move release" : "the release reaches them"));
    }
  }

  private static String cost(MoveStatus move, MoveStatus.WayBack back) {
    if (back.obstacle() != null) {
      return "would wait, as " + back.obstacle();
    }
    HoldLag lag = back.lag();
    if (lag != null && lag.lags()) {
      return "not instant: the standbys must first catch up"
          + (back.bytesToCopy() > 0 ? ", on about " + Sizes.text(back.bytesToCopy()) : "");
    }
    if (back.bytesToCopy() < 0) {
      return "not known, as some leaders have not counted";
    }
    if (back.bytesToCopy() > 0) {
      return "copies " + Sizes.text(back.bytesToCopy()) + " of history";
    }
    if (lag != null && !lag.keepsUp()) {
      return "no history to copy, but the standbys may be behind";
    }
    return move.nodesDown().isEmpty()
        ? "instant, with no history to copy"
        : "no history to copy, but it may wait for the nodes that are down";
  }

  private static String of(MoveCounts counts, String alreadyThere) {
    return "%,d of topics and %,d internal".formatted(counts.users(), counts.internal())
        + (counts.alreadyThere() == 0 ? "" : alreadyThere.formatted(counts.alreadyThere()));
  }

  private static String of(List<MovePlan.TopicShare> topics) {
    var table = new Table("TOPIC", "PARTITIONS", "HISTORY", "WHICH");
    topics.stream()
        .sorted(Comparator.comparingLong(MovePlan.TopicShare::bytes).reversed())
        .limit(TOPICS_SHOWN)
        .forEach(
            topic -> {
              List<String> indexes = topic.partitions().stream().map(String::valueOf).toList();
              table.add(
                  topic.name(),
                  indexes.size() + " of " + topic.of(),
                  Sizes.text(topic.bytes()),
                  indexes.size() == topic.of() ? "all" : some(indexes, indexes.size()));
            });
    int unshown = topics.size() - TOPICS_SHOWN;
    return table
        + (unshown > 0 ? "\nand %,d smaller topics, which --json lists".formatted(unshown) : "");
  }

  /** In the bar, # is held or released, and = is draining. */
  private static String phases(MoveStatus move) {
    int complete = move.held() + move.released();
    int released = BAR_WIDTH * complete / Math.max(1, move.total());
    int opened = BAR_WIDTH * (complete + move.draining()) / Math.max(1, move.total());
    return "[%s] %d planned, %d shadowing, %d sealed, %d draining, %s%d released%s%s"
        .formatted(
            "#".repeat(released) + "=".repeat(opened - released) + ".".repeat(BAR_WIDTH - opened),
            move.planned(),
            move.shadowing(),
            move.sealed(),
            move.draining(),
            move.terms().hold() || move.held() > 0 ? move.held() + " held, " : "",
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
    if (!move.confirmed() || move.held() + move.released() < move.total()) {
      return "running";
    }
    return move.held() > 0 ? "held" : "done";
  }

  private static String selection(MoveStatus.Terms terms) {
    List<String> exclude = terms.exclude();
    return included(terms)
        + (exclude == null || exclude.isEmpty() ? "" : " except " + some(exclude, exclude.size()));
  }

  private static String included(MoveStatus.Terms terms) {
    if (terms.topics().isEmpty()) {
      return "everything";
    }
    if (terms.topics().equals(List.of("*"))) {
      return terms.percent() == 0 ? "all topics" : terms.percent() + "% of the partitions";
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

  static String time(long seconds) {
    if (seconds < 120) {
      return seconds + " s";
    }
    long minutes = Math.ceilDiv(seconds, 60);
    return minutes < 120 ? minutes + " min" : "%d h %d min".formatted(minutes / 60, minutes % 60);
  }
}
