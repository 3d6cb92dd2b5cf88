package dev.baton.core.leg;

import dev.baton.core.model.Ballot;
import dev.baton.core.proto.Entry;
import java.util.ArrayList;
import java.util.List;

/** The entries of one partition that are in memory: all uncommitted ones, and some before them. */
final class Log {
  /** The bytes in all of a node's logs. */
  static final class Usage {
    long bytes;
  }

  private record Slot(Entry entry, long bytesThrough) {}

  private final Usage usage;
  private final ArrayList<Slot> slots = new ArrayList<>();
  private long baseIndex;
  private Ballot baseBallot;
  private long baseBytes;

  Log(Usage usage, long baseIndex, Ballot baseBallot) {
    this.usage = usage;
    this.baseIndex = baseIndex;
    this.baseBallot = baseBallot;
  }

  /** The index just before the first entry in memory. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return baseIndex + slots.size();
  }

  Entry entry(long index) {
    return slot(index).entry();
  }

  Ballot ballot(long index) {
    return index == baseIndex ? baseBallot : Ballot.of(entry(index));
  }

  /** The size of the entries after one index and up to another. */
  long bytes(long after, long through) {
    return bytesThrough(through) - bytesThrough(after);
  }

  /** The entries after one index and up to another, ending with the one that reaches the size. */
  List<Entry> slice(long after, long through, long maxBytes) {
    var entries = new ArrayList<Entry>();
    for (long index = after; index < through && bytes(after, index) < maxBytes; index++) {
      entries.add(entry(index + 1));
    }
    return entries;
  }

  void append(Entry entry) {
    slots.add(new Slot(entry, bytesThrough(lastIndex()) + entry.getSerializedSize()));
    usage.bytes += entry.getSerializedSize();
  }

  void truncateAfter(long index) {
    usage.bytes -= bytes(index, lastIndex());
    slots.subList((int) (index - baseIndex), slots.size()).clear();
  }

  void forgetThrough(long index) {
    if (index > baseIndex) {
      usage.bytes -= bytes(baseIndex, index);
      baseBallot = ballot(index);
      baseBytes = bytesThrough(index);
      slots.subList(0, (int) (index - baseIndex)).clear();
      baseIndex = index;
    }
  }

  void restartAfter(long index, Ballot ballot) {
    truncateAfter(baseIndex);
    baseIndex = index;
    baseBallot = ballot;
  }

  private long bytesThrough(long index) {
    return index == baseIndex ? baseBytes : slot(index).bytesThrough();
  }

  private Slot slot(long index) {
    return slots.get((int) (index - baseIndex - 1));
  }
}
