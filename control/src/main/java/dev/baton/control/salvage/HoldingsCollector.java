package dev.baton.control.salvage;

import dev.baton.core.history.CopyLags;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.ControlContent;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import java.util.List;
import java.util.stream.Stream;

/** Lists what this node holds, so that the best copy of each partition can be chosen. */
record HoldingsCollector(Host host, Replicas replicas, CopyLags lags) {
  /** For each partition. More than an operator's list names. */
  private static final int MAX_OPEN_TRANSACTIONS = 32;

  Holdings.Builder take() {
    Holdings.Builder holdings =
        Holdings.newBuilder().setWallClockMs(host.scheduler().wallClockMs());
    host.directory().nodes().stream()
        .flatMap(node -> Stream.ofNullable(host.directory().incarnation(node.getId())))
        .forEach(holdings::addReachable);
    host.directory().nodes().stream()
        .flatMap(node -> Stream.ofNullable(host.directory().link(node.getId())))
        .filter(link -> link.nodeState.getStage() == NodeState.Stage.SERVING)
        .forEach(link -> holdings.addHeardServing(link.node()));
    for (Replica replica : replicas.all()) {
      Holdings.Copy.Builder copy =
          holdings
              .addCopiesBuilder()
              .setNode(host.node())
              .setRoute(replica.route())
              .setIndex(replica.state().index())
              .setBelowFloor(isBelowFloor(replica))
              .setLast(SurvivingLog.lastEntryOf(replica))
              .setReclaiming(replica.isReclaiming())
              .setLeading(replica.leadership() != null)
              .setCommittedOffset(replica.id().isData() ? replica.state().data().endOffset() : 0);
      replica
          .state()
          .content()
          .histories()
          .forEach(history -> copy.addSpans(span(replica, history)));
      if (replica.id().isData()) {
        addTransactions(replica, copy.setStoresMore(mayStoreMore(replica)));
        lags.lastWord(replica).ifPresent(copy::setLastWord);
      }
    }
    addFloors(holdings);
    return holdings.addAllDeparted(replicas.departed());
  }

  /** Only reading a slot shows which offsets it has. */
  private boolean mayStoreMore(Replica replica) {
    long next = replica.state().data().records().nextOffset();
    return host.store().firstHeld(replica.id(), next) < Long.MAX_VALUE
        || host.store().firstHeld(replica.id().cleaned(), 0) < Long.MAX_VALUE;
  }

  private static void addTransactions(Replica replica, Holdings.Copy.Builder copy) {
    DataContent data = replica.state().data();
    Stream<String> inTail =
        replica.tail().stream().map(entry -> entry.getRecords().getTransactional().getId());
    List<String> open =
        Stream.concat(data.transactions().open().stream().map(Transaction::getId), inTail)
            .filter(id -> !id.isEmpty())
            .distinct()
            .limit(MAX_OPEN_TRANSACTIONS)
            .toList();
    if (data.transactions().isUsed() || !open.isEmpty()) {
      copy.getTransactionsBuilder().setStableOffset(data.stableOffset()).addAllOpen(open);
    }
  }

  private void addFloors(Holdings.Builder holdings) {
    ControlContent control = replicas.control();
    if (control == null) {
      return;
    }
    var snapshot = Snapshot.newBuilder();
    control.writeTo(snapshot);
    snapshot
        .getControl()
        .getFloorsMap()
        .forEach(
            (partition, floor) -> {
              Route route = host.routes().get(PartitionId.unpack(partition));
              if (route == null || route.getLeg().getNumber() < floor) {
                holdings.putFloors(partition, floor);
              }
            });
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
        span.addIncomplete(chunk);
        continue;
      }
      int last = span.getHeldCount() - 1;
      if (last >= 0 && span.getHeld(last).getTo() == chunk.getFirstOffset()) {
        span.getHeldBuilder(last).setTo(chunk.getEndOffset());
      } else {
        span.addHeldBuilder().setFrom(chunk.getFirstOffset()).setTo(chunk.getEndOffset());
      }
    }
    long from = host.store().firstHeld(history.key(), history.retainedFrom());
    // A better copy may have swapped in what is still only an offer here.
    long end = history.key().isCleaned() ? Long.MAX_VALUE : history.endOffset();
    while (from < end) {
      long to = Math.min(host.store().firstMissing(history.key(), from), end);
      span.addStoredBuilder().setFrom(from).setTo(to);
      from = host.store().firstHeld(history.key(), to);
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
