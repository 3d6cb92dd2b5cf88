package dev.baton.control.operator;

import dev.baton.control.placement.HealthGate;
import dev.baton.core.api.RealmStatus.Load;
import dev.baton.core.leg.Host;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.Room;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Each node's {@link Load}, for one {@link StatusReport}. It goes by what all nodes tell each other
 * anyway, so a node that is too busy to be asked is shown too.
 */
final class NodeLoads {
  private final Host host;
  private final Map<Integer, Integer> laggingSeats = new HashMap<>();
  private final Map<Integer, Integer> laggingCopies = new HashMap<>();

  NodeLoads(Host host) {
    this.host = host;
  }

  /**
   * Gives the members that are out of sync. Nodes that are down, have restarted or still copy after
   * a handoff are reported as such.
   */
  List<Integer> count(Route route) {
    if (route.getDeleted()) {
      return List.of();
    }
    var lagging = new ArrayList<Integer>();
    HistoryHolders holders = host.routes().holders();
    for (Member member : route.getLeg().getMembersList()) {
      if (!route.getUnreleased()
          && holders.hears(member)
          && !holders.has(route, member.getNode())) {
        laggingSeats.merge(member.getNode(), 1, Integer::sum);
        lagging.add(member.getNode());
      }
    }
    for (int node : Routes.otherHolders(route)) {
      if (holders.lacks(route, node)
          && !Routes.isStandIn(route, node)
          && Routes.member(route.getLeg(), node) == null) {
        laggingCopies.merge(node, 1, Integer::sum);
      }
    }
    Collections.sort(lagging);
    return lagging;
  }

  Load of(int node) {
    NodeState state = host.directory().nodeState(node);
    if (state == null) {
      return Load.NONE;
    }
    Room room = Room.usualOf(state);
    return new Load(
        state.getWriteWaitMs(),
        state.getRecordAgeMs(),
        Stream.of(Room.Resource.values())
            .filter(resource -> room.spare(resource) == 0)
            // A link is judged by round trips, which a late loop makes long too.
            .filter(resource -> resource != Room.Resource.LINK || room.loop() > 0)
            .map(Room.Resource::toString)
            .toList(),
        state.getBackgroundYields(),
        laggingSeats.getOrDefault(node, 0),
        laggingCopies.getOrDefault(node, 0));
  }

  String handoffsWaitFor(String cluster) {
    NodeState controller = HealthGate.ofController(host, cluster);
    return controller.getHandoffsWaitFor().isEmpty()
        ? controller.getMoveWaitsFor()
        : controller.getHandoffsWaitFor();
  }
}
