package dev.baton.control.salvage;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.DataState;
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
  private final Snapshot committed;
  private final Snapshot.Builder next;
  private final long leaps;

  private RecoveredState(Snapshot committed, Snapshot kept, Inquiry.Recover order) {
    this.order = order;
    this.committed = committed;
    this.next = kept.toBuilder();
    this.leaps = leapsBetween(committed.getRoute(), order.getNext().getNumber());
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
   * The records of the log's tail go to the store.
   *
   * @param stored the records that the store holds beyond the log
   */
  static Snapshot of(SurvivingLog log, List<Chunk> stored, Inquiry.Recover order, BatchSink store) {
    PartitionState folded = log.fold(store);
    Snapshot.Builder kept = folded.snapshot().toBuilder();
    if (!stored.isEmpty()) {
      append(stored, kept.getDataBuilder(), folded.data().records().nextOffset());
    }
    return new RecoveredState(log.committed(), kept.build(), order).build();
  }

  /** For a data partition or a group shard of which no copy is left. */
  static Snapshot empty(Inquiry.Recover order) {
    var empty = Snapshot.newBuilder().setRoute(order.getCopy().getRoute());
    if (Routes.partition(order.getLost()).isData()) {
      empty.setData(DataState.getDefaultInstance());
    } else {
      empty.setKeyed(KeyedWrite.getDefaultInstance());
    }
    return new RecoveredState(empty.build(), empty.build(), order).build();
  }

  private Snapshot build() {
    if (next.hasData()) {
      leaveGaps(next.getDataBuilder(), committed.getData());
    } else if (next.hasCatalog()) {
      leap(next.getCatalogBuilder());
    } else if (next.hasControl()) {
      ControlState.Builder control = next.getControlBuilder();
      control.setNextProducerBlock(control.getNextProducerBlock() + leaps * PRODUCER_BLOCK_LEAP);
    }
    // No entry has this ballot, so no replica takes its own tail to have committed.
    next.clearTerms()
        .addAllTerms(committed.getTermsList())
        .addTermsBuilder()
        .setLeg(order.getNext().getNumber() - 1)
        .setTerm(Ballot.FIRST_TERM)
        .setIndex(committed.getIndex() + 1);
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
  private void leaveGaps(DataState.Builder data, DataState before) {
    data.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true));
    data.addGaps(gap(data.getEndOffset(), before.getEndOffset()));
    for (int number = 0; number < PartitionId.LANES; number++) {
      ScheduleLane.Builder lane = laneOf(data, number);
      lane.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true));
      lane.addGaps(gap(lane.getEndOffset(), laneOf(before.toBuilder(), number).getEndOffset()));
    }
  }

  private static void append(List<Chunk> chunks, DataState.Builder data, long nextOffset) {
    for (Chunk chunk : chunks) {
      if (chunk.getFirstOffset() > nextOffset) {
        data.addGapsBuilder().setFrom(nextOffset).setTo(chunk.getFirstOffset());
      }
      nextOffset = chunk.getEndOffset();
      data.addChunks(chunk).setEndOffset(nextOffset);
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
        .setLeaderEpoch(committed.getRoute().getLeaderEpoch());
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
