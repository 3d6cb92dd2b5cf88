package dev.baton.control.operator;

import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.peer.Directory;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Standing;
import java.util.ArrayList;
import java.util.List;

/** What status says of the nodes that are running out of disk. */
final class DiskProblems {
  private static final String REMEDY = "shorten retention, delete a topic, or enlarge the disk";

  private DiskProblems() {}

  /** The full disks, which stop writes. */
  static List<Problem> full(Directory directory) {
    return find(directory, true);
  }

  static List<Problem> warnings(Directory directory) {
    return find(directory, false);
  }

  private static List<Problem> find(Directory directory, boolean full) {
    var problems = new ArrayList<Problem>();
    for (NodeInfo node : directory.nodes()) {
      Standing standing = directory.standing(node.getId());
      if (standing != null
          && (standing.getDiskFilling() || standing.getDiskLow())
          && standing.getDiskFull() == full) {
        problems.add(new Problem("node " + node.getId(), cause(standing), REMEDY));
      }
    }
    return problems;
  }

  private static String cause(Standing standing) {
    if (standing.getDiskFull()) {
      return "its disk is full, so its partitions refuse writes";
    }
    return standing.getDiskLow()
        ? "its disk is nearly full, so it copies no history"
        : "its disk is filling up";
  }
}
