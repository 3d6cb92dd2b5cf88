package dev.baton.control.operator;

import dev.baton.control.placement.HealthGate;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.leg.FullDisks;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Sizes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.CompactionPause;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Unplaced.Purpose;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What status says of the nodes that are running out of disk, or may. */
final class DiskProblems {
  private static final String REMEDY = "shorten retention, delete a topic, or enlarge the disk";

  private static final String MEND = "mend or replace its disk";

  private DiskProblems() {}

  /** The full disks, which come first, as they may be why partitions refuse writes. */
  static List<Problem> full(NodeDirectory directory) {
    return find(directory, true);
  }

  static List<Problem> warnings(NodeDirectory directory) {
    return find(directory, false);
  }

  /** Such a node has cut its own links, and must not report that the others are down. */
  static Problem aside(int node) {
    return new Problem(
        "node " + node,
        "its disk has stalled, so it stands aside, and cannot tell whether the others are up",
        "ask another node, and " + MEND);
  }

  /** Why the partition refuses records, if full disks are the reason. */
  static @Nullable Problem ifRefusing(NodeDirectory directory, Survey.Item item) {
    List<Integer> full = fullMembers(directory, item);
    if (full.isEmpty()) {
      return null;
    }
    Route route = item.route();
    long withRoom =
        Routes.nodes(route.getLeg()).stream()
            .filter(node -> directory.isUp(node) && !full.contains(node))
            .count();
    return FullDisks.refusingMember(directory, route.getLeg(), route.getLeader()) != 0
            || withRoom < TopicSetting.minInSyncReplicas(item.topic())
        ? new Problem(
            item.name(), "it refuses writes, as the disks of nodes " + full + " are full", REMEDY)
        : null;
  }

  /** Why the partition's new records have too few copies, if full disks are the reason. */
  static @Nullable Problem ifDegraded(NodeDirectory directory, Survey.Item item) {
    List<Integer> full = fullMembers(directory, item);
    return full.isEmpty()
        ? null
        : new Problem(
            item.name(), "nodes " + full + " are full, and store none of its new records", REMEDY);
  }

  private static List<Integer> fullMembers(NodeDirectory directory, Survey.Item item) {
    return item.id().isData() && directory.memberWithFullDisk(item.route().getLeg()) != 0
        ? Routes.nodes(item.route().getLeg()).stream()
            .filter(node -> FullDisks.isFull(directory, node))
            .sorted()
            .toList()
        : List.of();
  }

  /** The seats that stay where they are, or empty, since no other disk has room for them. */
  static List<Problem> unplaced(Host host, Collection<String> clusters) {
    var problems = new ArrayList<Problem>();
    for (String cluster : clusters) {
      for (Purpose purpose : List.of(Purpose.REPAIR, Purpose.DECOMMISSION, Purpose.MOVE)) {
        String effect =
            purpose == Purpose.REPAIR
                ? "some members that are down cannot be replaced: "
                : "the " + purpose.name().toLowerCase(Locale.ROOT) + " waits: ";
        HealthGate.lackOfRoom(host, cluster, purpose)
            .map(why -> new Problem("cluster " + cluster, effect + why.cause(), why.remedy()))
            .ifPresent(problems::add);
      }
    }
    return problems;
  }

  private static List<Problem> find(NodeDirectory directory, boolean full) {
    var problems = new ArrayList<Problem>();
    for (NodeInfo node : directory.nodes()) {
      NodeState nodeState = directory.nodeState(node.getId());
      if (nodeState != null
          && (nodeState.getDiskFilling() || nodeState.getDiskLow())
          && nodeState.getDiskFull() == full) {
        problems.add(new Problem("node " + node.getId(), cause(nodeState), REMEDY));
      }
      if (nodeState != null && nodeState.getReadsHang() && !full) {
        problems.add(new Problem("node " + node.getId(), "reads of its disk hang", MEND));
      }
      if (nodeState != null && nodeState.getRetentionWaits() && !full) {
        problems.add(
            new Problem(
                "node " + node.getId(),
                "it keeps expired records, as it cannot confirm their topics' retention",
                KafkaReach.remedyForUnconfirmed(directory)));
      }
      if (nodeState != null && nodeState.hasCompactionPause() && !full) {
        problems.add(paused(node.getId(), nodeState.getCompactionPause()));
      }
    }
    return problems;
  }

  private static Problem paused(int leader, CompactionPause pause) {
    return new Problem(
        "node " + leader,
        "compaction is paused in %d of the partitions that it leads, with %s to clean. In %s: %s"
            .formatted(
                pause.getPartitions(),
                Sizes.text(pause.getDirtyBytes()),
                pause.getPartition(),
                pause.getCause()),
        "they grow until that is over, so end it or watch the disks");
  }

  private static String cause(NodeState nodeState) {
    if (nodeState.getDiskFull()) {
      return "its disk is full, so it stores no more records";
    }
    return nodeState.getDiskLow()
        ? "its disk is nearly full, so it copies no history"
        : "its disk is filling up";
  }
}
