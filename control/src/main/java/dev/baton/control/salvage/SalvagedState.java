package dev.baton.control.salvage;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.PartitionState;

/**
 * The state from which a lost partition goes on.
 *
 * <p>This is the one place where a fact is made up. The lost cluster may have gone further than any
 * survivor heard, so every counter leaps past what it can have reached. Should its nodes ever come
 * back, all that they have is then older, and they learn that they are retired.
 */
public final class SalvagedState {
  /**
   * An empty partition starts far on, so that no consumer takes new records for ones it has read.
   */
  private static final long OFFSET_LEAP = 1_000_000_000_000L;

  private static final long INDEX_LEAP = 1L << 40;
  private static final int COUNT_LEAP = 1_000;

  private SalvagedState() {}

  public static long offsetAfterTotalLoss(Route route) {
    return (route.getSealOffset() / OFFSET_LEAP + 1) * OFFSET_LEAP;
  }

  static Snapshot after(Snapshot copy, Inquiry.Salvage order) {
    return leap(seal(copy, order), order);
  }

  static Snapshot empty(PartitionId partition, Inquiry.Salvage order) {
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
