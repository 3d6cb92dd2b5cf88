package dev.baton.core.history;

import dev.baton.core.port.RecordStore;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;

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

  public static boolean in(RecordStore store, History history) {
    return firstMissing(store, history, 0) < history.endOffset();
  }
}
