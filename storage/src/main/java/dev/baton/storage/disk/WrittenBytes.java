package dev.baton.storage.disk;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What a node has written, by purpose, for any thread. It leaves out the small files, the file
 * system's own records, and the rest of each page that the store changes.
 */
@SuppressWarnings("EnumOrdinal")
public final class WrittenBytes {
  public enum Kind {
    /** The journal's records, but for those of checkpoints. */
    JOURNAL,
    /** Frames' headers, and what fills their sectors. */
    PADDING,
    /** Those of new journal files. */
    ZEROS,
    /** In the journal, and their copy beside the store. */
    CHECKPOINTS,
    /** Live records, on their first way into a segment or a pack. */
    STORE,
    TAIL_FILES,
    /** Records that move from one of the store's files to another. */
    MERGES,
    /** Records that were copied from a peer, or cleaned. */
    HISTORY
  }

  private final AtomicLongArray counts = new AtomicLongArray(Kind.values().length);

  public void add(Kind kind, long bytes) {
    counts.addAndGet(kind.ordinal(), bytes);
  }

  public long of(Kind kind) {
    return counts.get(kind.ordinal());
  }
}
