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
  private SalvagedState() {}

  /** Where new records begin, given the end of the copy. */
  public static long resumeOffset(Inquiry.SalvageOrBuilder order, long endOffset) {
    return RecoveryJumps.resumeOffset(
        endOffset, nextLeg(order), order.getLeapTimeS(), order.getFewUntimedLeaps());
  }

  /**
   * An empty partition starts far on, so that no consumer takes new records for ones it has read.
   */
  public static long offsetAfterTotalLoss(Inquiry.SalvageOrBuilder order) {
    return resumeOffset(order, order.getLost().getSealOffset());
  }

  private static long nextLeg(Inquiry.SalvageOrBuilder order) {
    return Math.max(order.getLost().getLeg().getNumber(), order.getHighestLeg())
        + 1
        + RecoveryJumps.LEG;
  }

  static Snapshot after(Snapshot copy, Inquiry.Salvage order) {
    return leap(copy, seal(copy, order), order);
  }

  static Snapshot empty(PartitionId partition, Inquiry.Salvage order) {
    Snapshot.Builder empty = Snapshot.newBuilder().setRoute(order.getLost());
    if (!partition.isData()) {
      return empty.setKeyed(KeyedWrite.getDefaultInstance()).build();
    }
    long offset = offsetAfterTotalLoss(order);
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

  private static Snapshot leap(Snapshot copy, Snapshot sealed, Inquiry.Salvage order) {
    long leg = nextLeg(order);
    long leaps = RecoveryJumps.between(order.getLost(), leg);
    long timeS = order.getLeapTimeS();
    long index =
        RecoveryJumps.index(
            Math.max(sealed.getIndex(), order.getLost().getVersion()), leaps, timeS);
    Snapshot.Builder next = sealed.toBuilder().setIndex(index);
    Route.Builder route = next.getRouteBuilder().setVersion(index).clearPlanned().clearCopyFirst();
    route.setLeaderEpoch(RecoveryJumps.epoch(route.getLeaderEpoch(), leaps, timeS));
    route.getLegBuilder().setNumber(leg);
    RecoveryJumps.timed(route, timeS);
    if (next.hasData()) {
      DataState.Builder data = next.getDataBuilder();
      data.getCrossingsBuilder(data.getCrossingsCount() - 1).setSalvaged(true);
      route.setRecovered(true);
      if (order.getIndex() >= 0 || order.getSurveyedCount() > 0) {
        RecoveredState.leaveGaps(data, copy, leg, end -> resumeOffset(order, end));
      }
    } else if (next.hasKeyed()) {
      RecoveredState.markRebuilt(next.getKeyedBuilder(), route.getLeaderEpoch());
    } else if (next.hasCatalog()) {
      RecoveryJumps.leap(next.getCatalogBuilder(), leaps, timeS);
    }
    return next.build();
  }
}
