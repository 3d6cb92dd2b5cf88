package dev.baton.core.port;

import dev.baton.core.model.PartitionId;
import java.util.List;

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

  /** The stores are the same for the whole of a run. */
  List<SetAside> setAside();

  /** A store that is set aside holds a chunk of the log. If it names no realm, it is this one's. */
  void proved(RecordStore store);

  /** Whether the stores that are set aside may yet give back room for what has been removed. */
  boolean isFreeing();

  /** Notes, in the background, whose records the store holds. */
  void enterRealm(long realmId);

  /** As earlier runs have left it: those since a peer saw this disk further on, oldest first. */
  List<Long> runsSinceTurnBack();

  /** Saves them in the background. */
  void saveRunsSinceTurnBack(List<Long> incarnations);

  /** The mark that earlier runs have left. */
  ScrubMark scrubMark();

  /** Saves it in the background. A crash may bring back an earlier one. */
  void saveScrubMark(ScrubMark mark);
}
