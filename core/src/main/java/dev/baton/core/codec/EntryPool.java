package dev.baton.core.codec;

import static dev.baton.core.codec.BufferSizes.LARGEST_BITS;
import static dev.baton.core.codec.BufferSizes.SMALLEST_BITS;
import static dev.baton.core.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the logs that one thread at a time uses. An entry is known by a <em>handle</em>, a
 * number that holds its buffer's place and its size. So a log has no object for an entry, and
 * keeping or freeing one touches none of its memory.
 *
 * <p>Buffers come in a few {@link BufferSizes sizes}. An entry stays until its buffer has left the
 * processor's cache, so small batches lie in {@link EntryChunks} instead, which may take twice what
 * the spare buffers may.
 */
public final class EntryPool {
  /** Pools share the buffers of larger entries, so only these may be used by several at once. */
  public static final int MAX_SMALL_BYTES = 16 << 10;

  // A handle is a place, the bits of its buffer's size or else zero, and the entry's size.
  private static final int PLACE_SHIFT = 37;
  private static final int BITS_SHIFT = 32;
  private static final int BITS_MASK = 31;

  /** In place of those bits, for an entry whose place is an address in the chunks. */
  private static final int IN_CHUNK = 1;

  /** An entry is encoded into a buffer that has a little room to spare. */
  private static final int MAX_OWN_BITS = BufferSizes.bitsFor(2 * MAX_SMALL_BYTES);

  private static final int CACHE_LINE_BYTES = 64;

  /** Beyond this the processor reads ahead by itself. */
  private static final int MAX_LOADED_BYTES = 1 << 10;

  private final long maxSpareBytes;
  private final LongConsumer usage;
  private final @Nullable EntryPool parent;
  private final EntryChunks chunks;
  private final ProtoWriter writer = new ProtoWriter(0);
  private final EncodedEntry view = new EncodedEntry(new RecordsView());

  /** By their bits, the places of spare buffers. Those at zero are empty. */
  private final IntArrayList[] spare = new IntArrayList[LARGEST_BITS + 1];

  private byte[] @Nullable [] buffers = new byte[16][];
  private int places;

  private long bytesInUse;
  private long spareBytes;

  public EntryPool(long maxSpareBytes) {
    this(maxSpareBytes, _ -> {});
  }

  /**
   * One whose use is counted elsewhere too.
   *
   * @param usage hears each change of {@link #bytesInUse}, here and in the children
   */
  public EntryPool(long maxSpareBytes, LongConsumer usage) {
    this(maxSpareBytes, usage, null);
  }

  private EntryPool(long maxSpareBytes, LongConsumer usage, @Nullable EntryPool parent) {
    this.usage = usage;
    this.parent = parent;
    this.maxSpareBytes = maxSpareBytes;
    chunks = new EntryChunks(parent == null ? 2 * maxSpareBytes : 4 * maxSpareBytes);
    Arrays.setAll(spare, _ -> new IntArrayList());
  }

  /**
   * One of so many pools for other threads. Their spare large buffers are kept here, as a part of
   * the limit might not hold even one.
   */
  public EntryPool child(int children) {
    return new EntryPool(maxSpareBytes / 2 / children, usage, this);
  }

  public static int size(long handle) {
    return (int) handle;
  }

  public long encode(Entry entry) {
    long handle = take(entry.getSerializedSize());
    writer.reset(buffer(handle), 0).fieldsOf(entry);
    return handle | writer.size();
  }

  public long encode(long leg, long term, Records sent, Stamp stamp) {
    int mostBytes = sent.getSerializedSize() + Stamp.MAX_BYTES;
    long handle = takeSideBySide(mostBytes);
    writer.reset(buffer(handle), offset(handle)).number(Entry.LEG_FIELD_NUMBER, leg);
    writer.number(Entry.TERM_FIELD_NUMBER, term);
    stamp.writeEntry(writer, sent);
    int bytes = writer.size() - offset(handle);
    check(
        bytes <= mostBytes && writer.array().length == buffer(handle).length,
        "a stamp fits the room that is left for it");
    if (bits(handle) == IN_CHUNK) {
      chunks.shortenLast(mostBytes - bytes);
      use(bytes - mostBytes);
    }
    return handle | bytes;
  }

  public long copy(EncodedEntry entry) {
    long handle = takeSideBySide(entry.size());
    entry.copyTo(buffer(handle), offset(handle));
    return handle | entry.size();
  }

  /** Good until the pool is next used. */
  public EncodedEntry read(long handle) {
    return view.wrap(buffer(handle), offset(handle), size(handle));
  }

  /** Reads the buffer's header and the entry's last byte, in so few steps that several overlap. */
  public int loadEnds(long handle) {
    return buffer(handle)[offset(handle) + size(handle) - 1];
  }

  /** Reads a byte in each cache line at the entry's start, so that their misses overlap. */
  public int load(long handle) {
    byte[] buffer = buffer(handle);
    int end = offset(handle) + Math.min(size(handle), MAX_LOADED_BYTES);
    int sum = 0;
    for (int at = offset(handle); at < end; at += CACHE_LINE_BYTES) {
      sum += buffer[at];
    }
    return sum;
  }

  /** Writes the entry as a field of another message. */
  public void writeTo(long handle, int field, ProtoWriter out) {
    out.bytes(field, buffer(handle), offset(handle), size(handle));
  }

  /** The message must be sent before the entry is given back. */
  public void addTo(long handle, AppendMessage append) {
    append.addEntry(buffer(handle), offset(handle), size(handle));
  }

  public void giveBack(long handle) {
    int place = place(handle);
    int bits = bits(handle);
    view.invalidate();
    if (bits == IN_CHUNK) {
      use(-size(handle));
      chunks.giveBack(place);
      return;
    }
    use(bits == 0 ? -buffer(handle).length : -BufferSizes.capacity(bits));
    if (bits == 0) {
      vacate(place);
    } else if (parent != null && bits > MAX_OWN_BITS) {
      parent.keepSpare(parent.occupy(vacate(place)), bits);
    } else {
      keepSpare(place, bits);
    }
  }

  /** What the entries that have not been given back take, with their buffers' slack. */
  public long bytesInUse() {
    return bytesInUse;
  }

  private void use(long bytes) {
    bytesInUse += bytes;
    usage.accept(bytes);
  }

  /** As {@link #take}, but in a chunk if there is room. */
  private long takeSideBySide(int bytes) {
    int address = chunks.take(bytes);
    if (address == EntryChunks.NO_ROOM) {
      return take(bytes);
    }
    use(bytes);
    return (long) address << PLACE_SHIFT | (long) IN_CHUNK << BITS_SHIFT;
  }

  /** Gives a handle that lacks its size. */
  private long take(int bytes) {
    int bits = BufferSizes.bitsFor(bytes);
    boolean reusable = bits <= LARGEST_BITS;
    int capacity = reusable ? BufferSizes.capacity(bits) : bytes;
    int place;
    if (reusable && !spare[bits].isEmpty()) {
      place = takeSpare(bits);
    } else if (reusable && parent != null && bits > MAX_OWN_BITS && !parent.spare[bits].isEmpty()) {
      place = occupy(parent.vacate(parent.takeSpare(bits)));
    } else {
      place = occupy(new byte[capacity]);
    }
    use(capacity);
    return (long) place << PLACE_SHIFT | (long) (reusable ? bits : 0) << BITS_SHIFT;
  }

  private int takeSpare(int bits) {
    spareBytes -= BufferSizes.capacity(bits);
    return spare[bits].popInt();
  }

  private void keepSpare(int place, int bits) {
    spare[bits].pushInt(place);
    spareBytes += BufferSizes.capacity(bits);
    while (spareBytes > maxSpareBytes) {
      dropSpare();
    }
  }

  private int occupy(byte[] buffer) {
    int place = emptyPlace();
    buffers[place] = buffer;
    return place;
  }

  private byte[] vacate(int place) {
    byte[] buffer = requireNonNull(buffers[place]);
    buffers[place] = null;
    spare[0].pushInt(place);
    return buffer;
  }

  private int emptyPlace() {
    if (!spare[0].isEmpty()) {
      return spare[0].popInt();
    }
    if (places == buffers.length) {
      buffers = Arrays.copyOf(buffers, 2 * places);
    }
    return places++;
  }

  /** What a burst has left behind must make way for the sizes that are in use. */
  private void dropSpare() {
    int fullest = SMALLEST_BITS;
    for (int bits = SMALLEST_BITS; bits <= LARGEST_BITS; bits++) {
      if ((long) spare[bits].size() << bits > (long) spare[fullest].size() << fullest) {
        fullest = bits;
      }
    }
    vacate(takeSpare(fullest));
  }

  private byte[] buffer(long handle) {
    return bits(handle) == IN_CHUNK
        ? chunks.chunk(place(handle))
        : requireNonNull(buffers[place(handle)]);
  }

  private static int offset(long handle) {
    return bits(handle) == IN_CHUNK ? EntryChunks.offset(place(handle)) : 0;
  }

  private static int place(long handle) {
    return (int) (handle >>> PLACE_SHIFT);
  }

  private static int bits(long handle) {
    return (int) (handle >>> BITS_SHIFT) & BITS_MASK;
  }
}
