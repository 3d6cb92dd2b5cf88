package dev.baton.control.lifecycle;

import dev.baton.core.leg.Host;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeState;
import dev.baton.core.state.CatalogContent;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Puts moves and retirements in every node's log, whichever node the operator asked. */
final class CatalogChangeLogger {
  private final Host host;
  private final Set<String> retired = new HashSet<>();
  private long moveId;

  CatalogChangeLogger(Host host) {
    this.host = host;
  }

  /** What a node reads while it starts is not news. */
  void onChanged(CatalogContent catalog) {
    boolean news = host.directory().nodeState().getStage() == NodeState.Stage.SERVING;
    Move move = catalog.move();
    if (move.getId() != moveId && news) {
      String state = move.getState().name().toLowerCase(Locale.ROOT);
      host.observer()
          .log("the move from " + move.getFrom() + " to " + move.getTo() + " is " + state);
    }
    moveId = move.getId();
    for (Cluster cluster : catalog.clusters()) {
      if (cluster.getRetired() && retired.add(cluster.getName()) && news) {
        host.observer().log("cluster " + cluster.getName() + " is retired");
      }
    }
  }
}
