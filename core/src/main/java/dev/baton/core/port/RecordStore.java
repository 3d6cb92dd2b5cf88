package dev.baton.core.port;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.proto.Batch;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Committed records, by partition and offset.
 *
 * <p>A partition's offsets may have holes, which are filled later and in any order. All that is
 * stored is a fact, so a crash may bring back what was removed and may lose what was not flushed.
 * Every offset given to a method that removes records is a boundary between batches.
 */
public interface RecordStore extends BatchSink {
  /** Batches that are as their producers sent them, and the offset of the next if that is not. */
  record Intact(List<Batch> batches, OptionalLong corruptOffset) {}

  /** Adds a batch, unless it is already held. It can be read at once. */
  @Override
  void add(PartitionId partition, Batch batch);

  /** Adds all that the cursor has left. */
  void addAll(BatchCursor batches);

  /** Whether this store can keep another's blocks as they are, and so need not compress them. */
  default boolean takesBlocks() {
    return false;
  }

  /** Adds those of another store's batches that start in a range of offsets. */
  default void addCopied(PartitionId partition, PackedBatches copied, long from, long to) {
    addAll(copied.batches(partition, from, to));
  }

  /** Those of which anything is held. */
  List<PartitionId> partitions();

  /** The first offset at or after the given one that is not held. */
  long firstMissing(PartitionId partition, long offset);

  /** The first offset at or after the given one that is held, or {@link Long#MAX_VALUE}. */
  long firstHeld(PartitionId partition, long offset);

  /**
   * Gives consecutive batches from the one that holds the offset: at least one, and beyond that
   * only as many as fit in {@code maxBytes} of payload. It may give fewer, and gives none if the
   * offset is not held. The callback runs inside this call if the batches are in memory.
   *
   * <p>Damaged records are never given. They stop being held, and {@link #onDamage} is told.
   */
  default void read(PartitionId partition, long offset, int maxBytes, Consumer<List<Batch>> done) {
    read(partition, offset, maxBytes, ReadMemory.unlimited(), done);
  }

  /** The same, as far as the memory goes. Another thread may use it until {@code done} runs. */
  void read(
      PartitionId partition,
      long offset,
      int maxBytes,
      ReadMemory memory,
      Consumer<List<Batch>> done);

  /**
   * The same, but it stops before a payload that does not match its checksum. What comes from the
   * files is checked off the protocol loop.
   */
  void readIntact(
      PartitionId partition, long offset, int maxBytes, ReadMemory memory, Consumer<Intact> done);

  /** The same for another store. Another thread may use {@code answer} until {@code done} runs. */
  void read(PartitionId partition, long offset, int maxBytes, PackedBatches answer, Runnable done);

  /**
   * Skips forward from an offset, over held batches whose records are all older than a timestamp.
   * It may stop early. The callback may run inside this call.
   */
  void skipOlder(PartitionId partition, long offset, long timestamp, LongConsumer done);

  /**
   * Says that the disk hangs. Each {@link #readIntact}, read for another store and {@link
   * #skipOlder} that has waited for it since the last call ends as if nothing were held, and lets
   * go of its memory. So their callers ask another holder, and never take nothing for proof of a
   * loss.
   */
  default void giveUpReads() {}

  /**
   * Adds up {@link Digests#of} for the held batches in a range, off the protocol loop. Checksums
   * are computed afresh from the files, for all batches that have been flushed.
   */
  void digest(PartitionId partition, long fromOffset, long toOffset, LongConsumer done);

  /**
   * Reads back the parts of the files that only a start needs, and runs the action once any damage
   * there is repaired. Close calls share one check.
   */
  void checkLayout(Runnable done);

  /** Whether that check has found damage whose repair waits for room on the disk. */
  default boolean lacksRoomToRepair() {
    return false;
  }

  /** Stops holding a range, and frees its space in time. It can be added again afterwards. */
  void remove(PartitionId partition, long fromOffset, long toOffset);

  /**
   * Removes all from an offset on, because other records will take its place. Once a later {@link
   * #flush} is done, no crash brings it back. Each call leaves a lasting note, so keep them rare.
   */
  void erase(PartitionId partition, long fromOffset);

  /** Runs the action once every batch added so far is fsynced. Close calls share one flush. */
  void flush(Runnable done);

  /** The same for some partitions. It costs the disk less, and may wait a second for others. */
  void flush(List<PartitionId> partitions, Runnable done);

  /**
   * Runs the action once the store has written enough to take a few megabytes more. A bulk copy
   * waits here, well before the store is so far behind that it holds up the journal.
   */
  void whenRoom(Runnable action);

  /** Whether the store is waiting for the disk to take or to sync its records. */
  default boolean isWriting() {
    return false;
  }

  /**
   * Says what the node has to spare for merges and deletions, at full {@link Scale}. Gives the
   * bytes that they have spent since the last call.
   */
  default long paceTidying(long bytesPerSecond) {
    return 0;
  }

  /** Says whether live writes have lately waited for the disk, so the store leaves them more. */
  default void setSyncsLate(boolean late) {}

  void onDamage(Consumer<PartitionId> listener);
}
