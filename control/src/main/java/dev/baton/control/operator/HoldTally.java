package dev.baton.control.operator;

import dev.baton.core.api.HoldLag;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.LagSample;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up the {@link HoldLag} from what all nodes tell each other anyway. */
final class HoldTally {
  private final NodeDirectory directory;
  private int partitions;
  private int unknown;

  HoldTally(NodeDirectory directory) {
    this.directory = directory;
  }

  void add(Route route) {
    if (route.hasStandbys() && Routes.partition(route).isData()) {
      partitions++;
      // Nobody else counts what a standby lacks while it is away, or the holes in its store.
      boolean isKnown =
          measures(route.getLeader())
              && route.getStandbys().getNodesList().stream().allMatch(this::measures);
      unknown += isKnown ? 0 : 1;
    }
  }

  private boolean measures(int node) {
    NodeInfo info = directory.info(node);
    return info != null
        && directory.isUp(node)
        && info.getMaxFeatureLevel() >= FeatureLevel.STANDBY_LAGS;
  }

  /** Null if no partition has standbys. */
  @Nullable HoldLag lag() {
    if (partitions == 0) {
      return null;
    }
    List<LagSample> samples =
        directory.nodes().stream()
            .flatMap(node -> Stream.ofNullable(directory.nodeState(node.getId())))
            .map(NodeState::getLag)
            .toList();
    return new HoldLag(
        partitions,
        unknown,
        samples.stream().mapToLong(LagSample::getHoldLagMs).max().orElse(0),
        samples.stream().mapToLong(LagSample::getHoldLagRecords).sum());
  }
}
