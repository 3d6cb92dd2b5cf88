package dev.baton.core.catalog;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.FactsRequest;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.RouteRequest;
import dev.baton.core.state.PartitionState;
import java.util.List;
import java.util.stream.Stream;

/**
 * Nobody feeds a copy of the catalog while that has no quorum within reach. A node that was down
 * before that, or has a new disk, would not know the topics that it keeps. So it asks its own
 * cluster's nodes.
 */
public record CatalogTeachers(Host host, Replicas replicas) {
  private static final long ASK_EVERY_MS = 500;

  public void start() {
    host.scheduler().after(ASK_EVERY_MS, this::check);
  }

  private void check() {
    start();
    Route route = host.routes().get(PartitionId.CATALOG);
    if (route == null) {
      askAnyPeer(PeerMessage.newBuilder().setRouteRequest(RouteRequest.getDefaultInstance()));
    } else if (!canFeedUs(route)) {
      askForFacts();
    }
  }

  /** A leader that has lost its quorum still runs, and the route still names it. */
  private boolean canFeedUs(Route route) {
    NodeDirectory directory = host.directory();
    int leader = route.getLeader();
    return directory.isUp(leader)
        && Quorum.isReached(
            route.getLeg(),
            node ->
                directory.isCut(leader, node)
                    ? null
                    : directory.participant(node, PartitionId.CATALOG));
  }

  void askForFacts() {
    PartitionState copy = replicas.state(PartitionId.CATALOG);
    var request = FactsRequest.newBuilder();
    if (copy != null) {
      request.setAfterIndex(copy.index());
    }
    askAnyPeer(PeerMessage.newBuilder().setFactsRequest(request));
  }

  private void askAnyPeer(PeerMessage.Builder question) {
    List<Member> peers =
        host.directory().nodesOf(host.cluster()).stream()
            .filter(node -> node.getId() != host.node())
            .flatMap(node -> Stream.ofNullable(host.directory().incarnation(node.getId())))
            .toList();
    if (!peers.isEmpty()) {
      host.peers()
          .send(
              peers.get(host.random().nextInt(peers.size())),
              question.setPartition(PartitionId.CATALOG.packed()).build());
    }
  }
}
