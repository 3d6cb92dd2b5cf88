package dev.baton.core.api;

import static java.util.stream.Collectors.joining;

import dev.baton.core.api.RealmStatus.ClusterStatus;
import dev.baton.core.api.RealmStatus.Load;
import dev.baton.core.api.RealmStatus.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * One finding on a realm's load, in the words that the status and the page share.
 *
 * @param grave whether producers notice it now
 * @param remedy empty if Baton needs no help
 */
public record LoadNote(boolean grave, String what, String why, String remedy) {
  /** As in the example alerts. */
  public static final int SLOW_WRITE_MS = 1_000;

  public static final int OLD_RECORD_MS = 3_000;

  private static final int NAMED_NODES = 8;

  /** What waits, what is short, and what has yielded. A realm with room to spare has none. */
  public static List<LoadNote> of(RealmStatus realm) {
    List<NodeStatus> nodes = realm.clusters().stream().flatMap(it -> it.nodes().stream()).toList();
    var notes = new ArrayList<LoadNote>();
    addWaits(nodes, realm.moving() > 0, notes);
    nodes.stream()
        .flatMap(node -> node.load().shortOf().stream())
        .distinct()
        .sorted()
        .forEach(
            resource ->
                notes.add(
                    plain(
                        "Short of " + resourceName(resource),
                        named(those(nodes, load -> load.shortOf().contains(resource))))));
    List<NodeStatus> yielding = those(nodes, Load::backgroundYields);
    if (!yielding.isEmpty()) {
      notes.add(plain("Copies and other background work are slowed", "on " + named(yielding)));
    }
    addLags("Members are out of sync", nodes, Load::laggingSeats, notes);
    HoldLag hold = realm.hold();
    if (hold != null && !hold.keepsUp()) {
      notes.add(
          new LoadNote(
              false,
              "Standbys are " + hold.describe(),
              "going back waits for that, and abandon would lose it",
              hold.lags() ? "check the link, and the standbys' nodes" : ""));
    }
    addLags("Former members and standbys are behind", nodes, Load::laggingCopies, notes);
    for (ClusterStatus cluster : realm.clusters()) {
      if (!cluster.handoffsWaitFor().isEmpty()) {
        notes.add(
            plain("Handoffs in " + cluster.name() + " wait", "for " + cluster.handoffsWaitFor()));
      }
    }
    return notes;
  }

  /** Old records alone may be a replay, or a producer's clock, so they count only under strain. */
  private static void addWaits(List<NodeStatus> nodes, boolean moving, List<LoadNote> notes) {
    String remedy =
        moving ? "baton move pause, or lower the load" : "add what is short, or lower the load";
    List<NodeStatus> slow = worst(nodes, Load::writeWaitMs, SLOW_WRITE_MS);
    if (!slow.isEmpty()) {
      String what = "Writes wait up to " + seconds(slow.getFirst().load().writeWaitMs());
      notes.add(new LoadNote(true, what, "on " + named(slow), remedy));
    }
    List<NodeStatus> old = worst(nodes, Load::recordAgeMs, OLD_RECORD_MS);
    if (!old.isEmpty()
        && (!slow.isEmpty() || !those(nodes, load -> !load.shortOf().isEmpty()).isEmpty())) {
      notes.add(
          new LoadNote(
              true,
              "Records are up to %s old when stored"
                  .formatted(seconds(old.getFirst().load().recordAgeMs())),
              "on %s, by their own timestamps, which include the wait in their producers"
                  .formatted(named(old)),
              slow.isEmpty() ? remedy : ""));
    }
  }

  private static void addLags(
      String what, List<NodeStatus> nodes, ToIntFunction<Load> count, List<LoadNote> notes) {
    List<NodeStatus> lagging = worst(nodes, count, 1);
    if (!lagging.isEmpty()) {
      int replicas = lagging.stream().map(NodeStatus::load).mapToInt(count).sum();
      String plural = replicas == 1 ? "" : "s";
      notes.add(plain(what, "%,d replica%s on %s".formatted(replicas, plural, named(lagging))));
    }
  }

  private static LoadNote plain(String what, String why) {
    return new LoadNote(false, what, why, "");
  }

  private static List<NodeStatus> those(List<NodeStatus> nodes, Predicate<Load> such) {
    return nodes.stream().filter(node -> such.test(node.load())).toList();
  }

  /** Those whose figure reaches the least, the highest first. */
  private static List<NodeStatus> worst(
      List<NodeStatus> nodes, ToIntFunction<Load> figure, int least) {
    return those(nodes, load -> figure.applyAsInt(load) >= least).stream()
        .sorted(Comparator.comparingInt(node -> -figure.applyAsInt(node.load())))
        .toList();
  }

  private static String named(List<NodeStatus> nodes) {
    String ids = nodes.stream().limit(NAMED_NODES).map(it -> "" + it.id()).collect(joining(", "));
    int more = nodes.size() - NAMED_NODES;
    return (nodes.size() == 1 ? "node " : "nodes ")
        + ids
        + (more > 0 ? " and " + more + " more" : "");
  }

  private static String resourceName(String resource) {
    return switch (resource) {
      case "loop" -> "CPU";
      case "disk" -> "disk speed";
      default -> "network";
    };
  }

  private static String seconds(int ms) {
    return String.format(Locale.ROOT, ms < 10_000 ? "%.1f s" : "%.0f s", ms / 1e3);
  }
}
