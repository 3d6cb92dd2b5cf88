package dev.baton.control.salvage;

import dev.baton.core.leg.Replica;
import dev.baton.core.model.Ballot;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.CleanedState;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.PartitionState;
import dev.baton.core.state.TermHistory;
import java.util.Comparator;
import java.util.List;

/**
 * What a recovery takes from one replica: its committed state, and the tail of entries beyond it. A
 * member hears of a commit only after the producer does, so its last entries were most likely
 * acknowledged. A seal is left out, as it may not have been.
 */
public record SurvivingLog(Snapshot committed, List<Entry> tail) {
  public static SurvivingLog of(Replica replica) {
    return new SurvivingLog(replica.state().snapshot(), tailOf(replica));
  }

  /** Copies are ranked by this. */
  static Snapshot.TermStart lastEntryOf(Replica replica) {
    if (isBlank(replica)) {
      return Snapshot.TermStart.getDefaultInstance();
    }
    PartitionState state = replica.state();
    List<Entry> tail = tailOf(replica);
    return Snapshot.TermStart.newBuilder()
        .setLeg(tail.isEmpty() ? state.ballot().leg() : tail.getLast().getLeg())
        .setTerm(tail.isEmpty() ? state.ballot().term() : tail.getLast().getTerm())
        .setIndex(state.index() + tail.size())
        .build();
  }

  /**
   * Whether it is only the start of a first leg, which a node with a new journal makes up again.
   * Its index need not be zero, as that leg may have leapt.
   */
  static boolean isBlank(Replica replica) {
    Route route = replica.route();
    Route first = RecoveredState.first(replica.id(), route.getLeg(), 0).getRoute();
    // Only the catalog knows the epoch at which a recreated topic starts.
    return replica.state().index() == route.getVersion()
        && replica.tail().isEmpty()
        && route.equals(first.toBuilder().setLeaderEpoch(route.getLeaderEpoch()).build());
  }

  /**
   * A route's version is the index of the committed entry that made it. If the tail has another
   * there, it is a deposed leader's from that index on, and none of that was acknowledged.
   */
  public SurvivingLog withoutOverruled(Route known) {
    long place = known.getVersion() - committed.getIndex();
    if (place < 1 || place > tail.size()) {
      return this;
    }
    Route own = first((int) place).fold(BatchSink.NONE).route();
    return own.getVersion() == known.getVersion() && own.getLeader() == known.getLeader()
        ? this
        : first((int) place - 1);
  }

  /** The state with the tail folded in. The tail's records go to the store. */
  public PartitionState fold(BatchSink store) {
    var state = new PartitionState(committed);
    tail.forEach(entry -> state.apply(entry, store));
    return state;
  }

  long nextOffset() {
    return fold(BatchSink.NONE).data().records().nextOffset();
  }

  /** Stores that have gone further may have compacted the records that would continue this log. */
  SurvivingLog skippedTo(List<Finding.Strays> found) {
    SurvivingLog later =
        found.stream()
            .filter(Finding.Strays::hasManifest)
            .map(Finding.Strays::getManifest)
            .max(Comparator.comparingLong(Snapshot::getIndex))
            .map(this::skippedTo)
            .orElse(this);
    return found.stream()
        .map(Finding.Strays::getCleaned)
        .filter(it -> it.getChunksCount() > 0 && it.getCleanedTo() > later.nextOffset())
        .max(Comparator.comparingLong(CleanedState::getCleanedTo))
        .map(later::skippedTo)
        .orElse(later);
  }

  private SurvivingLog skippedTo(CleanedState slots) {
    var state = new PartitionState(committed);
    state.data().skipTo(slots);
    return new SurvivingLog(state.snapshot(), List.of());
  }

  /** A manifest has committed, so it overrules a tail that has another entry at its index. */
  private SurvivingLog skippedTo(Snapshot manifest) {
    long place = manifest.getIndex() - committed.getIndex();
    if (place < 1
        || (place <= tail.size()
            && first((int) place)
                .fold(BatchSink.NONE)
                .ballot()
                .equals(new PartitionState(manifest).ballot()))) {
      return this;
    }
    // A manifest has no commits, but its terms show how much of the tail stands.
    var terms = new TermHistory(manifest);
    var state = new PartitionState(committed);
    for (Entry entry : tail) {
      if (state.index() == manifest.getIndex()
          || !terms.at(state.index() + 1).equals(new Ballot(entry.getLeg(), entry.getTerm()))) {
        break;
      }
      state.apply(entry, BatchSink.NONE);
    }
    DataState logged = state.snapshot().getData();
    Snapshot.Builder later = committed.toBuilder().setData(manifest.getData());
    later
        .getDataBuilder()
        .addAllCommits(logged.getCommitsList())
        .addAllFences(logged.getFencesList());
    return new SurvivingLog(later.build(), List.of());
  }

  SurvivingLog first(int entries) {
    return new SurvivingLog(committed, tail.subList(0, entries));
  }

  private static List<Entry> tailOf(Replica replica) {
    return replica.tail().stream().takeWhile(entry -> !entry.hasSeal()).toList();
  }
}
