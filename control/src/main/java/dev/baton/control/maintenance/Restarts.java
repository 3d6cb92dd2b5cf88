package dev.baton.control.maintenance;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Upgrade;
import java.util.Optional;

/** Which nodes have restarted since an upgrade's step began, and with which build. */
record Restarts(NodeDirectory directory, Upgrade upgrade) {
  boolean hasRestarted(int node) {
    Member present = directory.incarnation(node);
    return present != null && present.getIncarnation() != upgrade.getIncarnationsOrDefault(node, 0);
  }

  boolean hasRightBuild(NodeInfo node) {
    return upgrade.getBuild().isEmpty() || upgrade.getBuild().equals(buildOf(node));
  }

  /** A node tells its peers before it tells the catalog. */
  String buildOf(NodeInfo node) {
    return Optional.ofNullable(directory.info(node.getId())).orElse(node).getBuild();
  }
}
