package dev.baton.core.leg;

import static dev.baton.core.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Ballot;
import dev.baton.core.proto.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one partition that are in memory: all uncommitted ones, and some before them. They
 * lie in a ring, each at its index modulo the ring's size.
 */
final class Log {
  /** The bytes in all of a node's logs. */
  static final class Usage {
    long bytes;
  }

  private static final int MIN_SLOTS = 8;

  /** A ring that has grown beyond this shrinks again once it is nearly empty. */
  private static final int MAX_IDLE_SLOTS = 256;

  private final Usage usage;
  private @Nullable Entry[] entries = new Entry[MIN_SLOTS];
  private long[] bytesThrough = new long[MIN_SLOTS];
  private long baseIndex;
  private long lastIndex;
  private long baseLeg;
  private long baseTerm;
  private long baseBytes;

  Log(Usage usage, long baseIndex, Ballot baseBallot) {
    this.usage = usage;
    restartAfter(baseIndex, baseBallot);
  }

  /** The index just before the first entry in memory. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  Entry entry(long index) {
    return requireNonNull(entries[slot(index)]);
  }

  Ballot ballot(long index) {
    return index == baseIndex ? new Ballot(baseLeg, baseTerm) : Ballot.of(entry(index));
  }

  /** The size of the entries after one index and up to another. */
  long bytes(long after, long through) {
    return after == through ? 0 : bytesThrough(through) - bytesThrough(after);
  }

  /** The entries after one index and up to another, ending with the one that reaches the size. */
  List<Entry> slice(long after, long through, long maxBytes) {
    var slice = new ArrayList<Entry>(Math.clamp(through - after, 0, MIN_SLOTS));
    for (long index = after; index < through && bytes(after, index) < maxBytes; index++) {
      slice.add(entry(index + 1));
    }
    return slice;
  }

  void append(Entry entry) {
    if (lastIndex - baseIndex == entries.length) {
      resize(entries.length * 2);
    }
    long bytesBefore = bytesThrough(lastIndex);
    int slot = slot(++lastIndex);
    entries[slot] = entry;
    bytesThrough[slot] = bytesBefore + entry.getSerializedSize();
    usage.bytes += entry.getSerializedSize();
  }

  void truncateAfter(long index) {
    clear(index, lastIndex);
    lastIndex = index;
  }

  void forgetThrough(long index) {
    if (index <= baseIndex) {
      return;
    }
    Entry base = entry(index);
    clear(baseIndex, index);
    baseLeg = base.getLeg();
    baseTerm = base.getTerm();
    baseBytes = bytesThrough(index);
    baseIndex = index;
    if (entries.length > MAX_IDLE_SLOTS && lastIndex - baseIndex < MIN_SLOTS) {
      resize(MAX_IDLE_SLOTS);
    }
  }

  void restartAfter(long index, Ballot ballot) {
    truncateAfter(baseIndex);
    baseIndex = index;
    lastIndex = index;
    baseLeg = ballot.leg();
    baseTerm = ballot.term();
  }

  private void clear(long after, long through) {
    usage.bytes -= bytes(after, through);
    for (long index = after + 1; index <= through; index++) {
      entries[slot(index)] = null;
    }
  }

  private void resize(int slots) {
    @Nullable Entry[] movedEntries = new Entry[slots];
    var movedBytes = new long[slots];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      movedEntries[(int) index & (slots - 1)] = entry(index);
      movedBytes[(int) index & (slots - 1)] = bytesThrough(index);
    }
    entries = movedEntries;
    bytesThrough = movedBytes;
  }

  private long bytesThrough(long index) {
    return index == baseIndex ? baseBytes : bytesThrough[slot(index)];
  }

  private int slot(long index) {
    check(baseIndex < index && index <= lastIndex, "an entry that is used is in memory");
    return (int) index & (entries.length - 1);
  }
}
