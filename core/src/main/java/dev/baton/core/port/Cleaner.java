package dev.baton.core.port;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Reads the keys in record batches for compaction, off the protocol loop. The core parses no
 * payload itself.
 *
 * <p>All batches have their true offsets. Each ends at its last record, and its {@code count} may
 * include the offsets of removed records before and among its own.
 */
public interface Cleaner {
  /**
   * What the selection makes of some batches. Every build must find the same.
   *
   * @param fingerprint the sum of a hash of each kept record's offset, timestamp, key, value and
   *     headers, which does not depend on batching or compression
   * @param firstTombstone the offset of the first that is kept, or {@link Long#MAX_VALUE}
   */
  record Tally(long kept, long dropped, long fingerprint, long firstTombstone) {
    public static final Tally NONE = new Tally(0, 0, 0, Long.MAX_VALUE);

    public Tally plus(Tally other) {
      return new Tally(
          kept + other.kept,
          dropped + other.dropped,
          fingerprint + other.fingerprint,
          Math.min(firstTombstone, other.firstTombstone));
    }
  }

  /**
   * What is left of some batches.
   *
   * @param batches one for each that keeps a record. It has the same base offset and leader epoch,
   *     ends at its last kept record, and has the highest timestamp among those kept
   */
  record Rewritten(List<Batch> batches, Tally tally) {}

  /**
   * The latest offset of each key in one pass's window. The selection drops a record if its key was
   * noted at a higher offset, or if it is a tombstone below {@code tombstonesBefore}. A record with
   * no key is kept. Only one call is under way at a time.
   */
  interface KeyMap {
    /**
     * Notes the keys of the first batches, as far as they fit, and gives the number of those. A
     * batch is noted whole or not at all, and any batch fits in an empty map.
     */
    void note(List<Batch> batches, IntConsumer done);

    void tally(List<Batch> batches, long tombstonesBefore, Consumer<Tally> done);

    void rewrite(List<Batch> batches, long tombstonesBefore, Consumer<Rewritten> done);

    /** The same, but it drops only the records outside a range of offsets. Nothing is noted. */
    void slice(List<Batch> batches, long from, long to, Consumer<Rewritten> done);

    /** Frees the memory. It may come during a call, whose callback then need not run. */
    void close();
  }

  /**
   * An empty map. The core has at most two open: one to lead a pass, and one to check another's.
   *
   * @param failed hears, in place of a call's callback, why the call could not be carried out
   */
  KeyMap open(Consumer<String> failed);

  /**
   * The offset after the last record of a payload that {@link KeyMap#rewrite} gave. Only a recovery
   * with no log needs it.
   */
  long endOffsetOf(ByteString rewritten);
}
