package dev.baton.control.operator;

import dev.baton.core.api.HoldLag;
import dev.baton.core.history.LedTerms;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.LagSample;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up the {@link HoldLag} from what all nodes tell each other anyway. */
final class HoldTally {
  private final NodeDirectory directory;
  private final LedTerms terms = new LedTerms();
  private final List<Route> held = new ArrayList<>();

  HoldTally(NodeDirectory directory) {
    this.directory = directory;
  }

  /** Must be given every route. */
  void add(Route route) {
    terms.add(route);
    if (route.hasStandbys() && Routes.partition(route).isData()) {
      held.add(route);
    }
  }

  /** Nobody else counts what a standby lacks while it is away, or the holes in its store. */
  private boolean isKnown(Route route) {
    int leader = route.getLeader();
    return measures(leader)
        && terms.areMeasuredIn(directory.lastNodeState(leader).getLag(), leader)
        && route.getStandbys().getNodesList().stream().allMatch(this::measures);
  }

  private boolean measures(int node) {
    NodeState state = directory.nodeState(node);
    return state != null && state.hasLag() && !state.getLag().getHoldLagUnknown();
  }

  /** Null if no partition has standbys. */
  @Nullable HoldLag lag(long wallClockMs) {
    if (held.isEmpty()) {
      return null;
    }
    List<LagSample> samples =
        directory.nodes().stream()
            .flatMap(node -> Stream.ofNullable(directory.nodeState(node.getId())))
            .map(NodeState::getLag)
            .toList();
    return new HoldLag(
        held.size(),
        (int) held.stream().filter(route -> !isKnown(route)).count(),
        samples.stream().mapToLong(it -> lagMsAt(wallClockMs, it)).max().orElse(0),
        samples.stream().mapToLong(LagSample::getHoldLagRecords).sum());
  }

  /** What a standby lacked at a sample, it may lack still. */
  private static long lagMsAt(long wallClockMs, LagSample sample) {
    return sample.getHoldLagMs() == 0
        ? 0
        : sample.getHoldLagMs() + Math.max(0, wallClockMs - sample.getAtMs());
  }
}
