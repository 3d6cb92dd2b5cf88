package dev.baton.core.codec;

import static dev.baton.core.codec.BufferSizes.LARGEST_BITS;
import static dev.baton.core.codec.BufferSizes.SMALLEST_BITS;
import static dev.baton.core.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The memory of all the logs on a node. An entry is known by a <em>handle</em>, a number that holds
 * its buffer's place and its size. So a log has no object for an entry, and keeping or freeing one
 * touches none of its memory.
 *
 * <p>Buffers come in a few {@link BufferSizes sizes}. The one given back last is taken first, while
 * it is still in the processor's cache.
 */
public final class EntryPool {
  // A handle is a place, the bits of its buffer's size or else zero, and the entry's size.
  private static final int PLACE_SHIFT = 37;
  private static final int BITS_SHIFT = 32;
  private static final int BITS_MASK = 31;

  private final long maxSpareBytes;
  private final ProtoWriter writer = new ProtoWriter(0);
  private final EncodedEntry view = new EncodedEntry(new RecordsView());

  /** By their bits, the places of spare buffers. Those at zero are empty. */
  private final IntArrayList[] spare = new IntArrayList[LARGEST_BITS + 1];

  private byte[] @Nullable [] buffers = new byte[16][];
  private int places;
  private long bytesInUse;
  private long spareBytes;

  public EntryPool(long maxSpareBytes) {
    this.maxSpareBytes = maxSpareBytes;
    Arrays.setAll(spare, _ -> new IntArrayList());
  }

  public static int size(long handle) {
    return (int) handle;
  }

  public long encode(Entry entry) {
    long handle = take(entry.getSerializedSize());
    writer.reset(buffer(handle)).fieldsOf(entry);
    return handle | writer.size();
  }

  public long encode(long leg, long term, Records sent, Stamp stamp) {
    long handle = take(sent.getSerializedSize() + Stamp.MAX_BYTES);
    writer.reset(buffer(handle)).number(Entry.LEG_FIELD_NUMBER, leg);
    writer.number(Entry.TERM_FIELD_NUMBER, term);
    stamp.writeEntry(writer, sent);
    check(
        writer.array().length == buffer(handle).length,
        "a stamp fits the room that is left for it");
    return handle | writer.size();
  }

  public long copy(EncodedEntry entry) {
    long handle = take(entry.size());
    entry.copyTo(buffer(handle));
    return handle | entry.size();
  }

  /** Good until the pool is next used. */
  public EncodedEntry read(long handle) {
    return view.wrap(buffer(handle), 0, size(handle));
  }

  /** Writes the entry as a field of another message. */
  public void writeTo(long handle, int field, ProtoWriter out) {
    out.bytes(field, buffer(handle), 0, size(handle));
  }

  /** The message must be sent before the entry is given back. */
  public void addTo(long handle, AppendMessage append) {
    append.addEntry(buffer(handle), size(handle));
  }

  public void giveBack(long handle) {
    int place = (int) (handle >>> PLACE_SHIFT);
    int bits = (int) (handle >>> BITS_SHIFT) & BITS_MASK;
    view.invalidate();
    spare[bits].pushInt(place);
    if (bits == 0) {
      bytesInUse -= buffer(handle).length;
      buffers[place] = null;
    } else {
      bytesInUse -= BufferSizes.capacity(bits);
      spareBytes += BufferSizes.capacity(bits);
    }
    while (spareBytes > maxSpareBytes) {
      dropSpare();
    }
  }

  /** What the entries that have not been given back take, with their buffers' slack. */
  public long bytesInUse() {
    return bytesInUse;
  }

  /** Gives a handle that lacks its size. */
  private long take(int bytes) {
    int bits = BufferSizes.bitsFor(bytes);
    boolean reusable = bits <= LARGEST_BITS;
    int capacity = reusable ? BufferSizes.capacity(bits) : bytes;
    int place;
    if (reusable && !spare[bits].isEmpty()) {
      place = spare[bits].popInt();
      spareBytes -= capacity;
    } else {
      place = emptyPlace();
      buffers[place] = new byte[capacity];
    }
    bytesInUse += capacity;
    return (long) place << PLACE_SHIFT | (long) (reusable ? bits : 0) << BITS_SHIFT;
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
    int place = spare[fullest].popInt();
    buffers[place] = null;
    spare[0].pushInt(place);
    spareBytes -= BufferSizes.capacity(fullest);
  }

  private byte[] buffer(long handle) {
    return requireNonNull(buffers[(int) (handle >>> PLACE_SHIFT)]);
  }
}
