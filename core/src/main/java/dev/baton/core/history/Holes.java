package dev.baton.core.history;

import dev.baton.core.model.Routes;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Route;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import dev.baton.core.state.PartitionState;

/** Where a store lacks what a state lists. */
public final class Holes {
  private Holes() {}

  /**
   * The first offset from this one on that is neither held nor in a gap. It may be past the end.
   */
  static long firstMissing(RecordStore store, History history, long from) {
    long missing = store.firstMissing(history.key(), Math.max(history.retainedFrom(), from));
    while (history.skipGaps(missing) > missing) {
      missing = store.firstMissing(history.key(), history.skipGaps(missing));
    }
    return missing;
  }

  /**
   * Whether it lacks some of the records, cleaned or not. What it has of them from before or after
   * a pass of compaction may then be their last copy.
   */
  public static boolean inRecords(RecordStore store, DataContent data) {
    return data.histories().stream().anyMatch(it -> !it.key().isScheduleLane() && in(store, it));
  }

  /**
   * Whether it lacks something from before the present leg. Only the records have an offset for
   * that, so any other history counts if its start is missing. The legs of a loan count as one,
   * since its stand-ins have all that came after it began.
   */
  static boolean precedeLeg(RecordStore store, PartitionState state) {
    Route route = state.route();
    long firstOffset = route.hasLoan() ? route.getLoan().getFromOffset() : route.getSealOffset();
    for (History history : state.content().histories()) {
      long legStart =
          history.key().equals(Routes.partition(route)) ? firstOffset : history.retainedFrom() + 1;
      if (firstMissing(store, history, 0) < Math.min(legStart, history.endOffset())) {
        return true;
      }
    }
    return false;
  }

  /** How many offsets it lacks. */
  static long count(RecordStore store, History history) {
    long count = 0;
    long from = firstMissing(store, history, 0);
    while (from < history.endOffset()) {
      long to = Math.min(store.firstHeld(history.key(), from), history.gapAfter(from));
      to = Math.clamp(to, from + 1, history.endOffset());
      count += to - from;
      from = firstMissing(store, history, to);
    }
    return count;
  }

  public static boolean in(RecordStore store, History history) {
    return firstMissing(store, history, 0) < history.endOffset();
  }
}
