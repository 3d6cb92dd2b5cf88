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
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.ScheduleLane;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Upstream;
import dev.baton.core.state.PartitionState;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The state from which a partition goes on after {@code recover} or {@code abandon}: the best log,
 * what the stores hold beyond it, and the seal that the lost members never will write.
 *
 * <p>The lost disks may have gone further than any survivor heard, and may turn up again. So every
 * counter leaps past what they can have reached, the offsets too: one that a consumer may have read
 * is never given to another record. See {@link RecoveryJumps}.
 */
public final class RecoveredState {
  private final NextLeg order;
  private final Snapshot committed;
  private final long leaps;
  private final long timeS;

  private RecoveredState(Snapshot committed, NextLeg order) {
    this.order = order;
    this.committed = committed;
    this.leaps = RecoveryJumps.between(committed.getRoute(), order.leg().getNumber());
    this.timeS = order.timeS();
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
  static Snapshot of(SurvivingLog log, StoreSurvey.Beyond stored, NextLeg order, BatchSink store) {
    PartitionState logged = log.fold(store);
    var recovery = new RecoveredState(log.committed(), order);
    PartitionState folded = stored.transactions().map(PartitionState::new).orElse(logged);
    if (stored.chunks().isEmpty()) {
      return recovery.goOnFrom(folded.snapshot().toBuilder()).build();
    }
    long logEnd = folded.data().records().nextOffset();
    stored.sequences().applyTo(folded.data());
    stored.deliveries().applyTo(folded.data());
    Snapshot.Builder kept = folded.snapshot().toBuilder();
    append(stored.chunks(), kept.getDataBuilder(), logEnd);
    Snapshot.Builder next = recovery.goOnFrom(kept);
    if (stored.sequences().notedFrom() > logEnd) {
      Gap.Builder gap = next.getDataBuilder().getGapsBuilderList().getLast();
      gap.setUnnotedFrom(logEnd).setUnnotedTo(stored.sequences().notedFrom());
    }
    return next.build();
  }

  /** The state of a data partition or a group shard before its first entry. */
  static Snapshot.Builder blank(Route route) {
    var blank = Snapshot.newBuilder().setRoute(route);
    return Routes.partition(route).isData()
        ? blank.setData(DataState.getDefaultInstance())
        : blank.setKeyed(KeyedWrite.getDefaultInstance());
  }

  private Snapshot.Builder goOnFrom(Snapshot.Builder kept) {
    if (kept.hasData()) {
      prepare(kept.getDataBuilder());
    }
    long reached = Math.max(kept.getIndex(), order.lost().getVersion());
    Snapshot.Builder next = seal(kept);
    leapContent(next);
    long leg = order.leg().getNumber();
    // No entry has this ballot, so no replica takes its own tail to have committed.
    next.clearTerms()
        .addAllTerms(committed.getTermsList())
        .addTermsBuilder()
        .setLeg(leg - 1)
        .setTerm(Ballot.FIRST_TERM)
        .setIndex(committed.getIndex() + 1);
    long index = RecoveryJumps.index(reached, leaps, timeS);
    RecoveryJumps.timed(next.getRouteBuilder(), timeS).setVersion(index);
    return next.setIndex(index);
  }

  /** Only the last chunk may be open, and it must not be: new records begin far beyond its end. */
  private void prepare(DataState.Builder data) {
    data.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true));
    data.getLanesBuilderList()
        .forEach(lane -> lane.getChunksBuilderList().forEach(chunk -> chunk.setClosed(true)));
    if (order.startsEmpty()) {
      long offset = order.resumeOffset(0);
      data.setStartOffset(offset).setEndOffset(offset);
      for (int number = 0; number < PartitionId.LANES; number++) {
        laneOf(data, number).setEndOffset(offset);
      }
    }
  }

  /** It is folded in as any other, so that a change of cluster is accounted for as in a move. */
  private Snapshot.Builder seal(Snapshot.Builder kept) {
    Route before = routeToSeal(kept.getRoute());
    long lostLeg = before.getLeg().getNumber();
    var state = new PartitionState(kept.clearTerms().setRoute(before).build());
    var seal = Seal.newBuilder().setNext(order.leg().toBuilder().setNumber(lostLeg + 1));
    state.apply(
        Entry.newBuilder().setLeg(lostLeg).setTerm(Ballot.FIRST_TERM).setSeal(seal).build(),
        BatchSink.NONE);
    Snapshot.Builder sealed = state.snapshot().toBuilder();
    int epoch = before.getLeaderEpoch();
    Route.Builder route =
        sealed
            .getRouteBuilder()
            .setLeg(order.leg())
            .setRecovered(sealed.hasData())
            .setLeaderEpoch(
                Routes.hasKafkasEpochs(before) ? epoch : RecoveryJumps.epoch(epoch, leaps, timeS));
    order.former().ifPresent(former -> route.clearFormer().addAllFormer(former));
    if (sealed.hasData() && !before.getLeg().getCluster().equals(order.leg().getCluster())) {
      Crossing.Builder crossing = sealed.getDataBuilder().getCrossingsBuilderList().getLast();
      crossing.setSalvaged(true);
      order.lastWord().ifPresent(crossing::setLastWord);
    }
    return sealed;
  }

  /** No plan stands, nor one that is still on its way. */
  private Route routeToSeal(Route own) {
    Route lost = order.lost();
    Route.Builder route =
        lost.toBuilder()
            .clearPlanned()
            .clearCopyFirst()
            .clearCopyPaused()
            .clearUpstream()
            .setPlacementVersion(lost.getPlacementVersion() + 1)
            .setLeaderEpoch(Math.max(lost.getLeaderEpoch(), own.getLeaderEpoch()));
    Route latest = own.getVersion() > lost.getVersion() ? own : lost;
    if (latest.hasUpstream()) {
      route.setUpstream(afterLoss(latest.getUpstream()));
    }
    return route.build();
  }

  private void leapContent(Snapshot.Builder next) {
    if (next.hasData() && !order.startsEmpty()) {
      leaveGaps(next.getDataBuilder(), committed, order.leg().getNumber(), order::resumeOffset);
    } else if (next.hasCatalog()) {
      RecoveryJumps.leap(next.getCatalogBuilder(), leaps, timeS);
    } else if (next.hasKeyed()) {
      markRebuilt(next.getKeyedBuilder(), next.getRoute().getLeaderEpoch());
    } else if (next.hasControl()) {
      ControlState.Builder control = next.getControlBuilder();
      control.setNextProducerBlock(
          RecoveryJumps.producerBlock(control.getNextProducerBlock(), leaps, timeS));
    }
  }

  /** A partition stays on its side of an adoption. Where that is Kafka, it is copied afresh. */
  private static Upstream afterLoss(Upstream upstream) {
    return switch (upstream.getPhase()) {
      case SHADOWING, PROVED -> Adoptions.discardedAfterRecovery(upstream);
      case ADOPTED, RETURNED, BROKEN, UNRECOGNIZED -> upstream;
    };
  }

  /** The data partitions may have commits of groups that this copy of their shard lacks. */
  private static void markRebuilt(KeyedWrite.Builder shard, int epoch) {
    shard
        .addPairsBuilder()
        .setKey(GroupShard.REBUILT_KEY)
        .setValue(ByteString.copyFromUtf8(Integer.toString(epoch)));
  }

  /** The lost disks may have used lanes that the survivor never did, so every lane gets a gap. */
  private static void leaveGaps(
      DataState.Builder data, Snapshot committed, long leg, LongUnaryOperator resumeOffset) {
    DataState before = committed.getData();
    var blank =
        Gap.newBuilder().setLeg(leg).setLeaderEpoch(committed.getRoute().getLeaderEpoch()).build();
    if (data.hasTransactions()) {
      data.getTransactionsBuilder().getOpenBuilderList().forEach(it -> it.setBeforeLoss(true));
    }
    data.addGaps(gap(blank, resumeOffset, data.getEndOffset(), before.getEndOffset()));
    for (int number = 0; number < PartitionId.LANES; number++) {
      ScheduleLane.Builder lane = laneOf(data, number);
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
