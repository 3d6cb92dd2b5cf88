package dev.baton.control.operator;

import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.ArrayList;
import java.util.List;

/** What status says of the nodes that are running out of disk, or may. */
final class DiskProblems {
  private static final String REMEDY = "shorten retention, delete a topic, or enlarge the disk";

  private DiskProblems() {}

  /** The full disks, which stop writes. */
  static List<Problem> full(NodeDirectory directory) {
    return find(directory, true);
  }

  static List<Problem> warnings(NodeDirectory directory) {
    return find(directory, false);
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
      if (nodeState != null && nodeState.getRetentionWaits() && !full) {
        problems.add(
            new Problem(
                "node " + node.getId(),
                "it keeps expired records, as it cannot confirm their topics' retention",
                "mend that node's links to the catalog's members, or start them"));
      }
    }
    return problems;
  }

  private static String cause(NodeState nodeState) {
    if (nodeState.getDiskFull()) {
      return "its disk is full, so its partitions refuse writes";
    }
    return nodeState.getDiskLow()
        ? "its disk is nearly full, so it copies no history"
        : "its disk is filling up";
  }
}
