package dev.baton.control.salvage;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.ScheduleLane;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Upstream;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.PartitionState;
import dev.baton.core.state.RouteFold;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * The state from which a partition goes on in place, after its members have lost too many disks.
 *
 * <p>The lost disks may have gone further than any survivor heard, and may turn up again. So every
 * counter leaps past what they can have reached, the offsets too: one that a consumer may have read
 * is never given to another record. See {@link RecoveryJumps}.
 */
public final class RecoveredState {
  private final Inquiry.Recover order;
  private final Snapshot committed;
  private final Snapshot.Builder next;
  private final long leaps;
  private final long timeS;

  private RecoveredState(Snapshot committed, Snapshot kept, Inquiry.Recover order) {
    this.order = order;
    this.committed = committed;
    this.next = kept.toBuilder();
    this.leaps = RecoveryJumps.between(committed.getRoute(), order.getNext().getNumber());
    this.timeS = order.getLeapTimeS();
  }

  /** Whether a recovery has raised the floor over this leg, and then failed to start the next. */
  public static boolean isFenced(Route route, long floor) {
    return floor - route.getLeg().getNumber() > RecoveryJumps.LEG / 2;
  }

  /**
   * The empty state from which a partition's first leg starts. If that leg has leapt, a lost
   * partition may have had the same id, so all else leaps too.
   */
  public static Snapshot first(PartitionId partition, Leg leg, int epoch) {
    Route route = Routes.first(partition, leg).toBuilder().setLeaderEpoch(epoch).build();
    Snapshot.Builder first = blank(route);
    long leaps = leg.getNumber() / RecoveryJumps.LEG;
    if (leaps > 0) {
      // An adopted Kafka gives its partitions their offsets and leader epochs.
      if (!leg.getUpstream()) {
        leaveGaps(
            first.getDataBuilder(),
            first.build(),
            leg.getNumber(),
            end ->
                RecoveryJumps.resumeOffset(
                    end, leg.getNumber(), leg.getLeapTimeS(), leg.getFewUntimedLeaps()));
        first
            .getRouteBuilder()
            .setLeaderEpoch(RecoveryJumps.epoch(epoch, leaps, leg.getLeapTimeS()))
            .setRecovered(true);
      }
      long index = RecoveryJumps.index(0, leaps, leg.getLeapTimeS());
      first.addTermsBuilder().setLeg(leg.getNumber() - 1).setTerm(Ballot.FIRST_TERM).setIndex(1);
      first.setIndex(index).getRouteBuilder().setVersion(index);
      RecoveryJumps.timed(first.getRouteBuilder(), leg.getLeapTimeS());
    }
    return first.build();
  }

  /**
   * The records of the log's tail go to the store.
   *
   * @param stored the records that the store holds beyond the log
   */
  static Snapshot of(
      SurvivingLog log, StoreSurvey.Beyond stored, Inquiry.Recover order, BatchSink store) {
    return keeping(
        log.fold(store), stored, kept -> new RecoveredState(log.committed(), kept, order).build());
  }

  /**
   * Adds what the stores hold beyond a state.
   *
   * @param leap makes the next state of the result, with a gap behind all its records
   */
  static Snapshot keeping(
      PartitionState logged, StoreSurvey.Beyond stored, UnaryOperator<Snapshot> leap) {
    PartitionState folded = stored.transactions().map(PartitionState::new).orElse(logged);
    if (!stored.chunks().isEmpty()) {
      noteSequences(stored.sequences(), folded.data());
      stored.deliveries().applyTo(folded.data());
    }
    Snapshot.Builder kept = folded.snapshot().toBuilder();
    if (!stored.chunks().isEmpty()) {
      append(stored.chunks(), kept.getDataBuilder(), folded.data().records().nextOffset());
    }
    Snapshot.Builder next = leap.apply(kept.build()).toBuilder();
    if (!stored.chunks().isEmpty() && stored.notedFrom() > folded.data().records().nextOffset()) {
      next.getDataBuilder()
          .getGapsBuilderList()
          .getLast()
          .setUnnotedFrom(folded.data().records().nextOffset())
          .setUnnotedTo(stored.notedFrom());
    }
    return next.build();
  }

  /**
   * No batch is stored in an earlier epoch than the log has for its producer. One that says so was
   * lent that epoch by a node, which leaves its bytes as they were.
   */
  private static void noteSequences(SortedMap<Long, Records> stored, DataContent data) {
    var epochs = new HashMap<Long, Integer>();
    data.producers().positions().forEach(it -> epochs.put(it.id(), it.epoch()));
    stored.forEach(
        (offset, sent) -> {
          int epoch =
              sent.getProducerEpoch() == 0
                  ? epochs.getOrDefault(sent.getProducerId(), 0)
                  : sent.getProducerEpoch();
          data.noteStored(sent.toBuilder().setProducerEpoch(epoch).build(), offset);
        });
  }

  /** The state of a data partition or a group shard before its first entry. */
  static Snapshot.Builder blank(Route route) {
    var blank = Snapshot.newBuilder().setRoute(route);
    return Routes.partition(route).isData()
        ? blank.setData(DataState.getDefaultInstance())
        : blank.setKeyed(KeyedWrite.getDefaultInstance());
  }

  private Snapshot build() {
    if (next.hasData()) {
      long leg = order.getNext().getNumber();
      leaveGaps(
          next.getDataBuilder(),
          committed,
          leg,
          end -> RecoveryJumps.resumeOffset(end, leg, timeS, order.getFewUntimedLeaps()));
    } else if (next.hasCatalog()) {
      RecoveryJumps.leap(next.getCatalogBuilder(), leaps, timeS);
    } else if (next.hasKeyed()) {
      markRebuilt(next.getKeyedBuilder(), route().getLeaderEpoch());
    } else if (next.hasControl()) {
      ControlState.Builder control = next.getControlBuilder();
      control.setNextProducerBlock(
          RecoveryJumps.producerBlock(control.getNextProducerBlock(), leaps, timeS));
    }
    long reached = Math.max(next.getIndex(), order.getLost().getVersion());
    // No entry has this ballot, so no replica takes its own tail to have committed.
    next.clearTerms()
        .addAllTerms(committed.getTermsList())
        .addTermsBuilder()
        .setLeg(order.getNext().getNumber() - 1)
        .setTerm(Ballot.FIRST_TERM)
        .setIndex(committed.getIndex() + 1);
    long index = RecoveryJumps.index(reached, leaps, timeS);
    return next.setRoute(RecoveryJumps.timed(route(), timeS).setVersion(index))
        .setIndex(index)
        .build();
  }

  private Route.Builder route() {
    Route lost = order.getLost();
    Route.Builder before = lost.toBuilder().clearPlanned().clearCopyFirst();
    before.getLegBuilder().setNumber(order.getNext().getNumber() - 1);
    before.setPlacementVersion(lost.getPlacementVersion() + 1);
    int epoch = Math.max(lost.getLeaderEpoch(), next.getRoute().getLeaderEpoch());
    Route latest = next.getRoute().getVersion() > lost.getVersion() ? next.getRoute() : lost;
    if (latest.hasUpstream()) {
      before.setUpstream(afterLoss(latest.getUpstream()));
    } else {
      before.clearUpstream();
    }
    return RouteFold.seal(before.build(), Seal.newBuilder().setNext(order.getNext()).build())
        .setRecovered(next.hasData())
        .clearFormer()
        .addAllFormer(order.getFormerList())
        .setLeaderEpoch(latest.hasUpstream() ? epoch : RecoveryJumps.epoch(epoch, leaps, timeS))
        .setSealOffset(next.getData().getEndOffset());
  }

  /** A partition stays on its side of an adoption. Where that is Kafka, it is copied afresh. */
  private static Upstream afterLoss(Upstream upstream) {
    return switch (upstream.getPhase()) {
      case SHADOWING, PROVED -> Adoptions.discardedAfterRecovery(upstream);
      case ADOPTED, RETURNED, BROKEN, UNRECOGNIZED -> upstream;
    };
  }

  /** The data partitions may have commits of groups that this copy of their shard lacks. */
  static void markRebuilt(KeyedWrite.Builder shard, int epoch) {
    shard
        .addPairsBuilder()
        .setKey(GroupShard.REBUILT_KEY)
        .setValue(ByteString.copyFromUtf8(Integer.toString(epoch)));
  }

  /** The lost disks may have used lanes that the survivor never did, so every lane gets a gap. */
  static void leaveGaps(
      DataState.Builder data, Snapshot committed, long leg, LongUnaryOperator resumeOffset) {
    DataState before = committed.getData();
    var blank =
        Gap.newBuilder().setLeg(leg).setLeaderEpoch(committed.getRoute().getLeaderEpoch()).build();
    data.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true));
    if (data.hasTransactions()) {
      data.getTransactionsBuilder().getOpenBuilderList().forEach(it -> it.setBeforeLoss(true));
    }
    data.addGaps(gap(blank, resumeOffset, data.getEndOffset(), before.getEndOffset()));
    for (int number = 0; number < PartitionId.LANES; number++) {
      ScheduleLane.Builder lane = laneOf(data, number);
      lane.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true));
      lane.addGaps(
          gap(
              blank,
              resumeOffset,
              lane.getEndOffset(),
              laneOf(before.toBuilder(), number).getEndOffset()));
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

  private static Gap.Builder gap(
      Gap blank, LongUnaryOperator resumeOffset, long endOffset, long committedEndOffset) {
    return blank.toBuilder()
        .setFrom(endOffset)
        .setTo(resumeOffset.applyAsLong(endOffset))
        .setUnconfirmedFrom(committedEndOffset);
  }
}
