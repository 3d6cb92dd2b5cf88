package dev.baton.core.leg;

import static dev.baton.core.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.model.Ballot;
import dev.baton.core.proto.Entry;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one partition that are in memory: all uncommitted ones, and some before them. They
 * lie in a ring, each at its index modulo the ring's size.
 */
final class Log {

  private static final int MIN_SLOTS = 8;

  /** A ring that has grown beyond this shrinks again once it is nearly empty. */
  private static final int MAX_IDLE_SLOTS = 256;

  private final EntryPool pool;
  private @Nullable EncodedEntry[] entries = new EncodedEntry[MIN_SLOTS];
  private long[] bytesThrough = new long[MIN_SLOTS];
  private long baseIndex;
  private long lastIndex;
  private long baseLeg;
  private long baseTerm;
  private long baseBytes;

  Log(EntryPool pool, long baseIndex, Ballot baseBallot) {
    this.pool = pool;
    restartAfter(baseIndex, baseBallot);
  }

  /** The index just before the first entry in memory. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  /** Good until the log changes. */
  EncodedEntry entry(long index) {
    return requireNonNull(entries[slot(index)]);
  }

  long leg(long index) {
    return index == baseIndex ? baseLeg : entry(index).leg();
  }

  long term(long index) {
    return index == baseIndex ? baseTerm : entry(index).term();
  }

  Ballot ballot(long index) {
    return new Ballot(leg(index), term(index));
  }

  /** Whether the entry at an index was written in this leg and term. */
  boolean matches(long index, long leg, long term) {
    return leg(index) == leg && term(index) == term;
  }

  /** The size of the entries after one index and up to another. */
  long bytes(long after, long through) {
    return after == through ? 0 : bytesThrough(through) - bytesThrough(after);
  }

  /**
   * Where a run of entries after an index ends: with the one that reaches a size, or at a limit.
   */
  long endOfRun(long after, long limit, long maxBytes) {
    long end = after;
    while (end < limit && bytes(after, end) < maxBytes) {
      end++;
    }
    return end;
  }

  /** Copies of the entries after one index and up to another. */
  List<Entry> parse(long after, long through) {
    return LongStream.rangeClosed(after + 1, through).mapToObj(at -> entry(at).parse()).toList();
  }

  /** Takes over an entry from the pool. */
  void append(EncodedEntry entry) {
    if (lastIndex - baseIndex == entries.length) {
      resize(entries.length * 2);
    }
    long bytesBefore = bytesThrough(lastIndex);
    int slot = slot(++lastIndex);
    entries[slot] = entry;
    bytesThrough[slot] = bytesBefore + entry.size();
  }

  void truncateAfter(long index) {
    clear(index, lastIndex);
    lastIndex = index;
  }

  void forgetThrough(long index) {
    if (index <= baseIndex) {
      return;
    }
    baseLeg = leg(index);
    baseTerm = term(index);
    baseBytes = bytesThrough(index);
    clear(baseIndex, index);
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

  void addWorkingSet(List<Object> set) {
    Collections.addAll(set, this, entries, bytesThrough);
  }

  private void clear(long after, long through) {

    for (long index = after + 1; index <= through; index++) {
      pool.giveBack(entry(index));
      entries[slot(index)] = null;
    }
  }

  private void resize(int slots) {
    @Nullable EncodedEntry[] movedEntries = new EncodedEntry[slots];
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
