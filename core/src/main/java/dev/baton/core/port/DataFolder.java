package dev.baton.core.port;

import dev.baton.core.model.PartitionId;
import java.util.List;
import java.util.function.Consumer;

/** What a node's disk keeps beside its journal and its store. */
public interface DataFolder {
  /**
   * A store that was written under another journal. Nothing says that its records are the log's, so
   * they may only be checked against digests, copied and removed.
   *
   * @param realmId of the node that wrote it, or zero if that is unknown
   */
  record SetAside(RecordStore store, long realmId) {}

  /** How far the slow check of the whole store has come. */
  record ScrubMark(PartitionId key, long offset) {
    public static final ScrubMark START = new ScrubMark(new PartitionId(0, 0), 0);
  }

  /**
   * What is left of a peer's having seen this disk further on.
   *
   * @param lead is added to the journal's positions when peers are told of them
   * @param runs the incarnations that have run since, oldest first
   */
  record TurnBackMark(long lead, List<Long> runs) {
    public static final TurnBackMark NONE = new TurnBackMark(0, List.of());
  }

  /**
   * How far the realm's clock was ahead of monotonic time in one {@link Scheduler.Boot}.
   *
   * @param seenMs the realm's time when it was saved, or zero if that is unknown
   */
  record ClockMark(long boot, long leadMs, long seenMs) {
    public static final ClockMark NONE = new ClockMark(0, 0, 0);
  }

  /** The stores are the same for the whole of a run. */
  List<SetAside> setAside();

  /** A store that is set aside holds a chunk of the log. If it names no realm, it is this one's. */
  void proved(RecordStore store);

  /** Whether the stores that are set aside may yet give back room for what has been removed. */
  boolean isFreeing();

  /** Notes, in the background, whose records the store holds. */
  void enterRealm(long realmId);

  /** Lets the store use what builds below the realm's feature level could not read. */
  void enterFeatureLevel(int level);

  /**
   * Writes and syncs so many bytes of a scratch file, to time the disk. One write may be under way.
   * A failure harms nothing, and is only told.
   */
  void writeScratch(int bytes, Consumer<Boolean> succeeded);

  /** Deletes that file in the background. */
  void dropScratch();

  /** The mark that earlier runs have left. */
  TurnBackMark turnBackMark();

  /** Saves it in the background. */
  void saveTurnBackMark(TurnBackMark mark);

  /** The mark that earlier runs have left. */
  ScrubMark scrubMark();

  /** Saves it in the background. A crash may bring back an earlier one. */
  void saveScrubMark(ScrubMark mark);

  /** The last that this run or an earlier one has saved. */
  ClockMark clockMark();

  /** Saves it in the background. A crash may bring back an earlier one. */
  void saveClockMark(ClockMark mark);
}
