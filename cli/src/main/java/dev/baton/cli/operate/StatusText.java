package dev.baton.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.baton.cli.console.Table;
import dev.baton.core.api.LoadNote;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RealmStatus.ClusterStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import java.util.List;
import java.util.StringJoiner;

/** A realm's and a move's status, for people. */
public final class StatusText {
  private StatusText() {}

  public static String of(RealmStatus realm) {
    StringJoiner text = new StringJoiner("\n\n");
    text.add(
        "%d topics, %d partitions, %d unavailable, %d degraded, as seen by node %d (%s)"
            .formatted(
                realm.topics(),
                realm.partitions(),
                realm.unavailable(),
                realm.degraded(),
                realm.node(),
                realm.stage()));
    text.add("Feature level " + realm.featureLevel());
    if (realm.moving() > 0) {
      text.add("%,d partitions are moving at full strength".formatted(realm.moving()));
    }
    if (realm.hold() != null && realm.hold().keepsUp()) {
      text.add("The standbys of %,d partitions are in step".formatted(realm.hold().partitions()));
    }
    if (realm.scheduled() > 0) {
      text.add("%,d scheduled messages are pending".formatted(realm.scheduled()));
    }
    realm.clusters().forEach(cluster -> text.add(of(cluster)));
    realm.clusters().stream()
        .flatMap(cluster -> cluster.nodes().stream())
        .filter(node -> !node.slow().isEmpty())
        .forEach(node -> text.add("Node %d is slow: %s".formatted(node.id(), node.slow())));
    List<LoadNote> notes = LoadNote.of(realm);
    if (!notes.isEmpty()) {
      text.add(notes.stream().map(StatusText::line).collect(joining("\n")));
    }
    if (!realm.problems().isEmpty()) {
      Table problems = new Table("PARTITION", "PROBLEM", "REMEDY");
      realm.problems().forEach(each -> problems.add(each.partition(), each.cause(), each.remedy()));
      text.add(problems.toString());
    }
    return text.toString();
  }

  public static String of(List<PartitionStatus> partitions) {
    Table table =
        new Table(
            "PARTITION",
            "CLUSTER",
            "LEG",
            "LEADER",
            "EPOCH",
            "MEMBERS",
            "PHASE",
            "PLANNED",
            "FORMER",
            "WEIGHT");
    for (PartitionStatus each : partitions) {
      table.add(
          each.name(),
          each.cluster(),
          each.leg(),
          each.leader(),
          each.leaderEpoch(),
          each.members(),
          each.phase(),
          each.planned(),
          each.former(),
          each.weight());
    }
    return table.toString();
  }

  private static String line(LoadNote note) {
    String remedy = note.remedy().isEmpty() ? "" : " (" + note.remedy() + ")";
    return note.what() + ": " + note.why() + remedy;
  }

  private static String of(ClusterStatus cluster) {
    Table nodes =
        new Table(
            "NODE", "ZONE", "STAGE", "LEADS", "SEATS", "KAFKA", "ADMIN", "BUILD", "LEVELS", "");
    for (NodeStatus node : cluster.nodes()) {
      nodes.add(
          node.id(),
          node.zone(),
          node.duty().isEmpty() ? node.stage() : node.stage() + ", " + node.duty(),
          node.leads(),
          node.seats(),
          node.kafka(),
          node.admin(),
          node.build(),
          "1-" + node.maxFeatureLevel(),
          node.id() == cluster.controller() ? "controller" : "");
    }
    return "Cluster %s (%s%s)\n%s"
        .formatted(cluster.name(), cluster.store(), cluster.retired() ? ", retired" : "", nodes);
  }
}
