package dev.baton.core.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.ControlContent;
import dev.baton.core.state.History;
import dev.baton.core.state.PartitionState;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A surviving node's part in abandoning a cluster: it says what it holds, and if it has the best
 * copy of a partition, writes the seal that the lost members never will.
 *
 * <p>This is the one place where a fact is made up. The lost cluster may have gone further than any
 * survivor heard, so every counter leaps past what it can have reached. Should its nodes ever come
 * back, all that they have is then older, and they learn that they are retired.
 *
 * <p>Only one round may make it up. Each claims every survivor before it asks any what it holds,
 * and a node serves only its latest claim. So of two rounds that all have answered, one came first
 * on every node, and each of its orders is either seen by the other or refused.
 */
public final class Salvager {
  /**
   * An empty partition starts far on, so that no consumer takes new records for ones it has read.
   */
  private static final long OFFSET_LEAP = 1_000_000_000_000L;

  private static final long INDEX_LEAP = 1L << 40;
  private static final int COUNT_LEAP = 1_000;

  /** Rounds that kept displacing each other would never end, so the lowest node's has priority. */
  private static final long PRIORITY_MS = 5_000;

  private final Host host;
  private final Replicas replicas;
  private Inquiry.Round claim = Inquiry.Round.getDefaultInstance();
  private long priorityUntilMs = Long.MIN_VALUE;

  public Salvager(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public static long offsetAfterTotalLoss(Route route) {
    return (route.getSealOffset() / OFFSET_LEAP + 1) * OFFSET_LEAP;
  }

  public Finding.Builder claim(Inquiry.Round round) {
    long nowMs = host.scheduler().nowMs();
    if (round.getNode() <= claim.getNode() || nowMs >= priorityUntilMs) {
      claim = round;
      priorityUntilMs = nowMs + PRIORITY_MS;
    }
    return complied(claim.equals(round));
  }

  /** It waits for any state that an earlier round has left on its way to the disk. */
  public void holdings(Inquiry.Round round, Consumer<Finding.Builder> done) {
    host.journal()
        .whenDurable(
            () ->
                done.accept(
                    round.getId() == 0 || claim.equals(round)
                        ? Finding.newBuilder().setHoldings(holdings())
                        : complied(false)));
  }

  /**
   * Erases all that lies beyond the best copy. The node that has that copy then goes on from it.
   */
  public void salvage(
      PartitionId partition, Inquiry.Salvage order, Consumer<Finding.Builder> done) {
    if (!isCurrent(partition, order)) {
      done.accept(complied(false));
      return;
    }
    eraseBeyond(partition, order.getSpansList());
    host.store()
        .flush(
            () -> {
              boolean current = isCurrent(partition, order);
              if (current && isKeeper(order)) {
                goOn(partition, withLatestRoute(partition, order));
              }
              done.accept(complied(current));
            });
  }

  private Holdings.Builder holdings() {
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

  /** A surviving leg may have committed more since the copies were compared. */
  private boolean isCurrent(PartitionId partition, Inquiry.Salvage order) {
    Replica replica = replicas.get(partition);
    long index = replica == null ? -1 : replica.state().index();
    return claim.equals(order.getRound())
        && (isKeeper(order) ? index == order.getIndex() : index <= order.getIndex());
  }

  private boolean isKeeper(Inquiry.Salvage order) {
    return order.getNext().getMembers(0).equals(host.self());
  }

  /** A store may be ahead of every state after a crash, and those offsets will be used again. */
  private void eraseBeyond(PartitionId partition, List<Holdings.Span> spans) {
    spans.forEach(span -> host.store().erase(PartitionId.unpack(span.getKey()), span.getEnd()));
    for (int number = 0; partition.isData() && number < PartitionId.LANES; number++) {
      PartitionId lane = partition.lane(number);
      if (spans.stream().noneMatch(span -> span.getKey() == lane.packed())
          && host.store().firstMissing(lane, 0) > 0) {
        host.store().erase(lane, 0);
      }
    }
  }

  /** The sender may have missed a route, and no leader is left to tell it. */
  private Inquiry.Salvage withLatestRoute(PartitionId partition, Inquiry.Salvage order) {
    Route known = host.routes().get(partition);
    Route lost = order.getLost();
    return known != null
            && !known.getDeleted()
            && known.getVersion() > lost.getVersion()
            && known.getLeg().getCluster().equals(lost.getLeg().getCluster())
        ? order.toBuilder().setLost(known).build()
        : order;
  }

  private void goOn(PartitionId partition, Inquiry.Salvage order) {
    Replica replica = replicas.get(partition);
    Snapshot state = replica == null ? empty(partition, order) : replica.state().snapshot();
    replicas.adopt(leap(seal(state, order), order));
  }

  private static Finding.Builder complied(boolean complied) {
    return Finding.newBuilder().setComplied(complied);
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
