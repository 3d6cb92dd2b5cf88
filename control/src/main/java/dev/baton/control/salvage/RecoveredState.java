package dev.baton.control.salvage;

import dev.baton.core.leg.Replica;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.ScheduleLane;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.PartitionState;
import dev.baton.core.state.RouteFold;
import java.util.List;

/**
 * The state from which a partition goes on in place, after its members have lost too many disks.
 *
 * <p>The lost disks may have gone further than any survivor heard, and may turn up again. So every
 * counter leaps past what they can have reached, the offsets too: one that a consumer may have read
 * is never given to another record. Each leaps in step with the leg's number, which the floors keep
 * rising, so a recovery also passes an earlier one of which no copy is left.
 */
public final class RecoveredState {
  /** How far a recovered leg's number lies beyond every leg and floor that is known. */
  public static final int LEG_LEAP = 1_000;

  private static final long OFFSET_LEAP = 1_000_000_000_000L;
  private static final long INDEX_LEAP = 1L << 40;
  private static final int COUNT_LEAP = 1_000;

  /** Every start of a node takes a block. */
  private static final int PRODUCER_BLOCK_LEAP = 10_000;

  private final Inquiry.Recover order;
  private final Snapshot.Builder next;
  private final long leaps;

  private RecoveredState(Snapshot copy, Inquiry.Recover order) {
    this.order = order;
    this.next = copy.toBuilder();
    this.leaps = leapsBetween(copy.getRoute(), order.getNext().getNumber());
  }

  /** Whether a recovery has raised the floor over this leg, and then failed to start the next. */
  public static boolean isFenced(Route route, long floor) {
    return floor - route.getLeg().getNumber() > LEG_LEAP / 2;
  }

  /** A round number, well beyond both the end and the gap of any recovery into an earlier leg. */
  public static long resumeOffset(long endOffset, long leg) {
    return (Math.round((double) endOffset / OFFSET_LEAP) + leg / LEG_LEAP) * OFFSET_LEAP;
  }

  /**
   * The replica's state with its tail folded in. A member hears of a commit only after the producer
   * does, so its last entries were most likely acknowledged. A seal is left out, as it may not be.
   */
  public static PartitionState withTail(Replica replica, BatchSink store) {
    List<Entry> tail = replica.tail().stream().takeWhile(entry -> !entry.hasSeal()).toList();
    if (tail.isEmpty()) {
      return replica.state();
    }
    var state = new PartitionState(replica.state().snapshot());
    tail.forEach(entry -> state.apply(entry, store));
    return state;
  }

  static Snapshot.TermStart lastEntryOf(PartitionState state) {
    return Snapshot.TermStart.newBuilder()
        .setLeg(state.ballot().leg())
        .setTerm(state.ballot().term())
        .setIndex(state.index())
        .build();
  }

  /** The records of the replica's tail go to the store. */
  static Snapshot of(Replica replica, Inquiry.Recover order, BatchSink store) {
    return new RecoveredState(withTail(replica, store).snapshot(), order)
        .build(replica.state().snapshot().getData());
  }

  /** For a data partition or a group shard of which no copy is left. */
  static Snapshot empty(Inquiry.Recover order) {
    var empty = Snapshot.newBuilder().setRoute(order.getCopy().getRoute());
    if (Routes.partition(order.getLost()).isData()) {
      empty.setData(DataState.getDefaultInstance());
    } else {
      empty.setKeyed(KeyedWrite.getDefaultInstance());
    }
    return new RecoveredState(empty.build(), order).build(DataState.getDefaultInstance());
  }

  private Snapshot build(DataState committed) {
    if (next.hasData()) {
      leaveGaps(next.getDataBuilder(), committed);
    } else if (next.hasCatalog()) {
      leap(next.getCatalogBuilder());
    } else if (next.hasControl()) {
      ControlState.Builder control = next.getControlBuilder();
      control.setNextProducerBlock(control.getNextProducerBlock() + leaps * PRODUCER_BLOCK_LEAP);
    }
    // No entry has this ballot, so the snapshot vouches for no tail beyond the surviving one.
    next.addTermsBuilder()
        .setLeg(order.getNext().getNumber() - 1)
        .setTerm(Ballot.FIRST_TERM)
        .setIndex(next.getIndex() + 1);
    long index = Math.max(next.getIndex(), order.getLost().getVersion()) + leaps * INDEX_LEAP;
    return next.setRoute(route().setVersion(index)).setIndex(index).build();
  }

  private Route.Builder route() {
    Route lost = order.getLost();
    Route.Builder before = lost.toBuilder().clearPlanned().clearCopyFirst();
    before.getLegBuilder().setNumber(order.getNext().getNumber() - 1);
    before.setPlacementVersion(lost.getPlacementVersion() + 1);
    int epoch = Math.max(lost.getLeaderEpoch(), next.getRoute().getLeaderEpoch());
    return RouteFold.seal(before.build(), Seal.newBuilder().setNext(order.getNext()).build())
        .setRecovered(next.hasData())
        .clearFormer()
        .addAllFormer(order.getFormerList())
        .setLeaderEpoch(Math.toIntExact(epoch + leaps * COUNT_LEAP))
        .setSealOffset(next.getData().getEndOffset());
  }

  /** The lost disks may have used lanes that the survivor never did, so every lane gets a gap. */
  private void leaveGaps(DataState.Builder data, DataState committed) {
    data.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true));
    data.addGaps(gap(data.getEndOffset(), committed.getEndOffset()));
    for (int number = 0; number < PartitionId.LANES; number++) {
      ScheduleLane.Builder lane = laneOf(data, number);
      lane.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true));
      lane.addGaps(gap(lane.getEndOffset(), laneOf(committed.toBuilder(), number).getEndOffset()));
    }
  }

  private static ScheduleLane.Builder laneOf(DataState.Builder data, int number) {
    return data.getLanesBuilderList().stream()
        .filter(lane -> lane.getNumber() == number)
        .findAny()
        .orElseGet(() -> data.addLanesBuilder().setNumber(number));
  }

  private Gap.Builder gap(long endOffset, long committedEndOffset) {
    long leg = order.getNext().getNumber();
    return Gap.newBuilder()
        .setFrom(endOffset)
        .setTo(resumeOffset(endOffset, leg))
        .setLeg(leg)
        .setUnconfirmedFrom(committedEndOffset)
        .setLeaderEpoch(next.getRoute().getLeaderEpoch());
  }

  private void leap(CatalogState.Builder catalog) {
    int leap = Math.toIntExact(leaps * COUNT_LEAP);
    catalog.setVersion(catalog.getVersion() + leap).setNextTopic(catalog.getNextTopic() + leap);
    if (catalog.getMove().getId() != 0) {
      catalog.getMoveBuilder().setId(catalog.getMove().getId() + leap);
    }
  }

  private static long leapsBetween(Route copy, long leg) {
    return Math.max(1, (leg - copy.getLeg().getNumber()) / LEG_LEAP);
  }
}
