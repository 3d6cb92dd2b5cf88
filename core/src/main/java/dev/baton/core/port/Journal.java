package dev.baton.core.port;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.proto.JournalRecord;
import java.util.function.Consumer;

/** The node's one log of writes. After a crash it replays a prefix that holds all durable ones. */
public interface Journal {
  /**
   * Has the fields of one {@link JournalRecord} written, inside this call. A large batch is written
   * to disk only once if its entry is copied here from the array that the store is later given.
   */
  void append(Consumer<ProtoWriter> record);

  default void append(JournalRecord record) {
    append(out -> out.fieldsOf(record));
  }

  /**
   * Runs code whose appends are part of a checkpoint: with the others since the position of the
   * next {@link #discardBefore}, they stand for all that it discards. Backups get a copy of those.
   */
  default void appendCheckpoint(Runnable appends) {
    appends.run();
  }

  /**
   * Runs the action once all records appended so far are fsynced. Actions run in order, and wait
   * for nothing but the disk, so the time that one takes is that of a real sync.
   */
  void whenDurable(Runnable action);

  /**
   * The same, but the action also waits while {@link #backlog} is above 1. It is the last resort
   * that slows writers, so it is only for acknowledging their records. Such actions keep their
   * order, and never pass an earlier {@link #whenDurable}, but a later one may pass them.
   */
  void whenDurableAndCaughtUp(Runnable action);

  /**
   * How far behind the checkpoints or the store's writes are, whichever is worse. It is zero in
   * normal work, and rises evenly to 1, beyond which acknowledgements of records wait.
   */
  double backlog();

  /** A number for the disk's oldest read that has not finished, the store's included, or zero. */
  long oldestRead();

  /** The place of the next record: a count of bytes that only rises, across restarts too. */
  long position();

  /** All before it has been synced. */
  long durablePosition();

  /** The place of the first record that a restart would replay. */
  long startPosition();

  /**
   * Lets the journal forget the records before a position, once all that are appended so far are
   * durable. It may keep some of them.
   */
  void discardBefore(long position, Runnable done);

  /**
   * Says how long the journal may grow before it needs a checkpoint, in place of any earlier call.
   * The action runs whenever it is found to be longer. What lies beyond that is backlog.
   */
  void whenLongerThan(long bytes, Runnable action);

  /**
   * Reads back what a restart would replay, and runs the action once that is sound. Damage is left
   * behind by checkpoints in new files. Calls that come during one reading share the next.
   */
  void check(Runnable done);

  /**
   * Whether the journal or the store has grown well past its limit although acknowledgements wait,
   * as on a node that its quorums do without. The node must take no more records for now.
   */
  boolean isOverrun();
}
