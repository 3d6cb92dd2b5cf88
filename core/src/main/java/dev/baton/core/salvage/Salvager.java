package dev.baton.core.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Append;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.History;
import dev.baton.core.state.PartitionState;
import java.util.List;

/**
 * A surviving node's part in abandoning a cluster: it says what it holds, and if it has the best
 * copy of a partition, writes the seal that the lost members never will.
 *
 * <p>This is the one place where a fact is made up. The lost cluster may have gone further than any
 * survivor heard, so every counter leaps past what it can have reached. Should its nodes ever come
 * back, all that they have is then older, and they learn that they are retired.
 */
public final class Salvager {
  /**
   * An empty partition starts far on, so that no consumer takes new records for ones it has read.
   */
  private static final long OFFSET_LEAP = 1_000_000_000_000L;

  private static final long INDEX_LEAP = 1L << 40;
  private static final int COUNT_LEAP = 1_000;

  private final Host host;
  private final Replicas replicas;

  public Salvager(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public static long offsetAfterTotalLoss(Route route) {
    return (route.getSealOffset() / OFFSET_LEAP + 1) * OFFSET_LEAP;
  }

  public Holdings.Builder holdings() {
    Holdings.Builder holdings = Holdings.newBuilder();
    host.directory().nodes().stream()
        .filter(node -> host.directory().isUp(node.getId()))
        .forEach(node -> holdings.addReachable(node.getId()));
    for (Replica replica : replicas.all()) {
      Holdings.Copy.Builder copy =
          holdings
              .addCopiesBuilder()
              .setNode(host.node())
              .setRoute(replica.route())
              .setIndex(replica.state().index());
      replica
          .state()
          .content()
          .histories()
          .forEach(history -> copy.addSpans(span(replica, history)));
    }
    return holdings.addAllDeparted(replicas.departed());
  }

  /** Does nothing once this node knows that the partition has left the lost cluster. */
  public void salvage(PartitionId partition, Inquiry.Salvage order) {
    Route known = host.routes().get(partition);
    if (known == null || known.getVersion() <= order.getLost().getVersion()) {
      carryOut(partition, order);
    } else if (!known.getDeleted()
        && known.getLeg().getCluster().equals(order.getLost().getLeg().getCluster())) {
      // The sender has missed a route, and no leader is left to tell it.
      carryOut(partition, order.toBuilder().setLost(known).build());
    }
  }

  private void carryOut(PartitionId partition, Inquiry.Salvage order) {
    // After a crash a store may be ahead of every state, and those offsets will be used again.
    for (Holdings.Span span : order.getSpansList()) {
      host.store().remove(PartitionId.unpack(span.getKey()), span.getEnd(), Long.MAX_VALUE);
    }
    Replica replica = replicas.get(partition);
    if (order.getNext().getMembers(0).equals(host.self())
        && (replica == null ? -1 : replica.state().index()) == order.getIndex()) {
      Snapshot state = replica == null ? empty(partition, order) : replica.state().snapshot();
      Snapshot salvaged = leap(seal(state, order), order);
      var facts = Append.newBuilder().setSnapshot(salvaged).setQuiet(true);
      var message = PeerMessage.newBuilder().setPartition(partition.packed()).setAppend(facts);
      replicas.receive(host.self(), message.build());
    }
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

  private static Snapshot empty(PartitionId partition, Inquiry.Salvage order) {
    Snapshot.Builder empty = Snapshot.newBuilder().setRoute(order.getLost());
    if (!partition.isData()) {
      return empty.setKeyed(KeyedWrite.getDefaultInstance()).build();
    }
    long offset = offsetAfterTotalLoss(order.getLost());
    var data = DataState.newBuilder().setStartOffset(offset).setEndOffset(offset);
    for (int lane = 0; lane < PartitionId.LANES; lane++) {
      data.addLanesBuilder().setNumber(lane).setEndOffset(offset);
    }
    return empty.setData(data).build();
  }

  private static Snapshot seal(Snapshot copy, Inquiry.Salvage order) {
    var state = new PartitionState(copy.toBuilder().setRoute(order.getLost()).build());
    long leg = order.getLost().getLeg().getNumber();
    long term = state.ballot().leg() == leg ? state.ballot().term() : Ballot.FIRST_TERM;
    var seal = Seal.newBuilder().setNext(order.getNext().toBuilder().setNumber(leg + 1));
    state.apply(Entry.newBuilder().setLeg(leg).setTerm(term).setSeal(seal).build(), (_, _) -> {});
    return state.snapshot();
  }

  private static Snapshot leap(Snapshot sealed, Inquiry.Salvage order) {
    long index = Math.max(sealed.getIndex(), order.getLost().getVersion()) + INDEX_LEAP;
    Snapshot.Builder next = sealed.toBuilder().setIndex(index);
    Route.Builder route = next.getRouteBuilder().setVersion(index).clearPlanned().clearCopyFirst();
    route.setLeaderEpoch(route.getLeaderEpoch() + COUNT_LEAP);
    route.getLegBuilder().setNumber(route.getLeg().getNumber() + COUNT_LEAP);
    if (next.hasData()) {
      DataState.Builder data = next.getDataBuilder();
      data.getCrossingsBuilder(data.getCrossingsCount() - 1).setSalvaged(true);
    } else if (next.hasCatalog()) {
      var catalog = next.getCatalogBuilder();
      catalog.setVersion(catalog.getVersion() + COUNT_LEAP);
      catalog.setNextTopic(catalog.getNextTopic() + COUNT_LEAP);
      catalog.getMoveBuilder().setId(catalog.getMove().getId() + COUNT_LEAP);
    }
    return next.build();
  }
}
