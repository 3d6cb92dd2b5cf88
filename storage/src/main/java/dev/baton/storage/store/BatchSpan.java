package dev.baton.storage.store;

import dev.baton.core.codec.BatchCursor;
import dev.baton.storage.run.Block;
import dev.baton.storage.run.BlockPart;
import dev.baton.storage.run.Unwritten;
import dev.baton.storage.run.Unwritten.Journaled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Consecutive batches of a partition in one arena, and where each of them lies. */
final class BatchSpan {
  private static final long ADDRESS_MASK = (1L << Arena.ADDRESS_BITS) - 1;
  private static final long MAX_OFFSETS = Long.MAX_VALUE >>> Arena.ADDRESS_BITS;

  enum State {
    OPEN,
    WRITING,
    WRITTEN
  }

  final BufferedPartition partition;
  final Arena arena;
  final long firstOffset;
  long endOffset;
  long bytes;
  State state = State.OPEN;

  /** Whether each entry is a block from another store's files, in place of a batch. */
  boolean holdsBlocks;

  boolean isHistory;

  /** For each batch, how far its offset is from the first, and below that its address. */
  private long[] entries;

  private int count;
  private List<Journaled> journaled = List.of();

  BatchSpan(BufferedPartition partition, Arena arena, long firstOffset, int expectedBatches) {
    this.partition = partition;
    this.arena = arena;
    this.firstOffset = firstOffset;
    endOffset = firstOffset;
    entries = new long[expectedBatches + expectedBatches / 8 + 4];
  }

  int batchCount() {
    return count;
  }

  /** Reads the end of its index, for the cache's sake. */
  int loadEnd() {
    return (int) entries[Math.max(count - 1, 0)];
  }

  boolean continuesAt(long offset) {
    return !holdsBlocks && isOpenAt(offset);
  }

  boolean takesBlockAt(long offset) {
    return holdsBlocks && isOpenAt(offset);
  }

  /** Notes the journal's copy of the last batch. */
  void noteJournaled(Journaled batch) {
    if (journaled.isEmpty()) {
      journaled = new ArrayList<>();
    }
    journaled.add(batch);
  }

  private List<Journaled> journaledIn(long from, long to) {
    return journaled.isEmpty()
        ? journaled
        : journaled.stream().filter(it -> from <= it.offset() && it.offset() < to).toList();
  }

  void addBlock(BlockPart whole) {
    long address = add(0, whole.blockBytes());
    endOffset = whole.to();
    whole.copyBlockTo(arena.slab(address), Arena.position(address));
  }

  private boolean isOpenAt(long offset) {
    return offset == endOffset && state == State.OPEN && offset - firstOffset <= MAX_OFFSETS;
  }

  /** Makes room for the next batch, and gives its address. */
  long add(int records, int batchBytes) {
    return addAt(arena.allocate(batchBytes), records, batchBytes);
  }

  /** The same, for room that the arena has given already. */
  long addAt(long address, int records, int batchBytes) {
    if (count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * count);
    }

    bytes += batchBytes;
    entries[count++] = (endOffset - firstOffset) << Arena.ADDRESS_BITS | address;
    endOffset += records;
    return address;
  }

  /** The batches that hold any of a range of its offsets, which is not empty. */
  BatchCursor batches(long from, long to) {
    return holdsBlocks
        ? new ExpandingCursor(indexOf(from), blockAt(indexOf(from), from, to), to)
        : new Cursor(indexOf(from), to);
  }

  /** The same, cut into pieces of about some size, which different threads can write. */
  List<Unwritten> pieces(long from, long to, long pieceBytes) {
    int step = Math.clamp(count * pieceBytes / bytes, 1, count);
    var pieces = new ArrayList<Unwritten>(1);
    for (int index = indexOf(from); index < count && offsetAt(index) < to; index += step) {
      int batches = Math.min(step, count - index);
      long end = index + batches < count ? Math.min(to, offsetAt(index + batches)) : to;
      long share = bytes * batches / count;
      pieces.add(
          holdsBlocks
              ? blocks(index, Math.max(from, offsetAt(index)), end, share)
              : new Unwritten(
                  new Cursor(index, end),
                  share,
                  List.of(),
                  isHistory,
                  journaledIn(offsetAt(index), end)));
    }
    return pieces;
  }

  private Unwritten blocks(int first, long from, long to, long share) {
    var blocks = new ArrayList<BlockPart>();
    for (int index = first; index < count && offsetAt(index) < to; index++) {
      blocks.add(blockAt(index, from, to));
    }
    return new Unwritten(
        BatchCursor.over(partition.id, from, from, ByteBuffer.allocate(0), 0),
        share,
        blocks,
        true,
        List.of());
  }

  private BlockPart blockAt(int index, long from, long to) {
    long address = addressAt(index);
    Block block = BlockPart.blockAt(arena.slab(address), Arena.position(address), partition.id);
    return new BlockPart(
        partition.id,
        block,
        Math.max(from, block.header().firstOffset()),
        Math.min(to, block.header().endOffset()));
  }

  private long offsetAt(int index) {
    return firstOffset + (entries[index] >>> Arena.ADDRESS_BITS);
  }

  private long addressAt(int index) {
    return entries[index] & ADDRESS_MASK;
  }

  private int indexOf(long offset) {
    if (offsetAt(count - 1) <= offset) {
      return count - 1; // Tail reads are the common case.
    }
    // A batch has at least one record, so it is no further from the end than its offset is.
    int low = (int) Math.max(0, count - (endOffset - offset));
    int high = count - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (offsetAt(middle) <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** It is good only on its thread, and until that expands another block. */
  private final class ExpandingCursor extends BatchCursor {
    private int index;

    ExpandingCursor(int index, BlockPart first, long to) {
      super(partition.id, offsetAt(index), to, first.block().plainBody(), 0);
      this.index = index;
      while (endOffset() <= first.from()) {
        next();
      }
    }

    @Override
    protected void moveOn() {
      position += bytes();
      if (position == buffer.limit()) {
        buffer = blockAt(++index, offset(), limitOffset()).block().plainBody();
        position = 0;
      }
    }
  }

  private final class Cursor extends BatchCursor {
    private static final int LOOK_AHEAD = 16;

    private int index;
    private int touchedTo;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private int touched;

    Cursor(int index, long to) {
      super(
          partition.id,
          offsetAt(index),
          to,
          arena.slab(addressAt(index)),
          Arena.position(addressAt(index)));
      this.index = index;
    }

    @Override
    protected void moveOn() {
      long address = addressAt(++index);
      if (index >= touchedTo) {
        touchAhead();
      }
      buffer = arena.slab(address);
      position = Arena.position(address);
    }

    /** A partition's batches are far apart. Loads that wait on nothing miss the cache together. */
    private void touchAhead() {
      touchedTo = Math.min(index + LOOK_AHEAD, count);
      for (int i = index; i < touchedTo; i++) {
        long address = addressAt(i);
        touched += arena.slab(address).get(Arena.position(address));
      }
    }
  }
}
