package dev.baton.control.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.Holdings;
import dev.baton.core.state.ControlContent;
import dev.baton.core.state.History;
import java.util.List;
import java.util.stream.Stream;

/** Lists what this node holds, so that the best copy of each partition can be chosen. */
record HoldingsTaker(Host host, Replicas replicas) {
  Holdings.Builder take() {
    Holdings.Builder holdings = Holdings.newBuilder();
    host.directory().nodes().stream()
        .flatMap(node -> Stream.ofNullable(host.directory().incarnation(node.getId())))
        .forEach(holdings::addReachable);
    for (Replica replica : replicas.all()) {
      Holdings.Copy.Builder copy =
          holdings
              .addCopiesBuilder()
              .setNode(host.node())
              .setRoute(replica.route())
              .setIndex(replica.state().index())
              .setBelowFloor(isBelowFloor(replica));
      replica
          .state()
          .content()
          .histories()
          .forEach(history -> copy.addSpans(span(replica, history)));
    }
    return holdings.addAllDeparted(replicas.departed());
  }

  private boolean isBelowFloor(Replica replica) {
    ControlContent control = replicas.control();
    return control != null
        && replica.route().getLeg().getNumber() < control.floors().of(replica.id());
  }

  private Holdings.Span.Builder span(Replica replica, History history) {
    Holdings.Span.Builder span =
        Holdings.Span.newBuilder()
            .setKey(history.key().packed())
            .setStart(history.retainedFrom())
            .setMovedEnd(movedEnd(replica, history))
            .setEnd(history.endOffset());
    for (Chunk chunk : history.chunks()) {
      if (host.store().firstMissing(history.key(), chunk.getFirstOffset()) < chunk.getEndOffset()) {
        continue;
      }
      int last = span.getHeldCount() - 1;
      if (last >= 0 && span.getHeld(last).getTo() == chunk.getFirstOffset()) {
        span.getHeldBuilder(last).setTo(chunk.getEndOffset());
      } else {
        span.addHeldBuilder().setFrom(chunk.getFirstOffset()).setTo(chunk.getEndOffset());
      }
    }
    return span;
  }

  /** A crossing records no offsets for lanes, but it does close their chunks. */
  private static long movedEnd(Replica replica, History history) {
    List<Crossing> crossings = replica.state().data().crossings().all();
    if (history.key().equals(replica.id()) && !crossings.isEmpty()) {
      return crossings.getLast().getSealOffset();
    }
    ChunkOrBuilder open = history.open();
    return open == null ? history.endOffset() : open.getFirstOffset();
  }
}
