package dev.baton.core.codec;

import static java.util.Objects.requireNonNull;

import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import java.util.ArrayDeque;
import java.util.Deque;

/** The memory of all the logs on a node. */
public final class EntryPool {
  private static final long MAX_SPARE_BYTES = 16 << 20;
  private static final int MAX_SPARE_ENTRIES = 16_384;

  private final WriterPool buffers = new WriterPool(MAX_SPARE_BYTES);
  private final Deque<EncodedEntry> spare = new ArrayDeque<>();
  private final RecordsView records = new RecordsView();
  private long bytesInUse;

  public EncodedEntry encode(Entry entry) {
    ProtoWriter buffer = buffers.take(entry.getSerializedSize());
    buffer.fieldsOf(entry);
    return entryIn(buffer);
  }

  public EncodedEntry encode(long leg, long term, Records sent, Stamp stamp) {
    ProtoWriter buffer = buffers.take(sent.getSerializedSize() + Stamp.MAX_BYTES);
    buffer.number(Entry.LEG_FIELD_NUMBER, leg);
    buffer.number(Entry.TERM_FIELD_NUMBER, term);
    stamp.writeEntry(buffer, sent);
    return entryIn(buffer);
  }

  public EncodedEntry copy(EncodedEntry entry) {
    ProtoWriter buffer = buffers.take(entry.size());
    entry.copyTo(buffer);
    return entryIn(buffer);
  }

  public void giveBack(EncodedEntry entry) {
    ProtoWriter buffer = requireNonNull(entry.buffer);
    bytesInUse -= buffer.array().length;
    buffers.giveBack(buffer);
    entry.invalidate();
    if (spare.size() < MAX_SPARE_ENTRIES) {
      spare.addLast(entry);
    }
  }

  /** What the entries that have not been given back take, with their buffers' slack. */
  public long bytesInUse() {
    return bytesInUse;
  }

  private EncodedEntry entryIn(ProtoWriter buffer) {
    EncodedEntry entry = spare.isEmpty() ? new EncodedEntry(records) : spare.removeLast();
    entry.buffer = buffer;
    bytesInUse += buffer.array().length;
    return entry.wrap(buffer.array(), 0, buffer.size());
  }
}
