package dev.baton.core.leg;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.Hot;
import dev.baton.core.proto.Entry;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The entries of one partition that are in memory: all uncommitted ones, and some before them.
 * Their handles lie in a ring, each at its index modulo the ring's size.
 */
final class Log {
  private static final int MIN_SLOTS = 4;

  /** A ring that has grown beyond this shrinks again once it is nearly empty. */
  private static final int MAX_IDLE_SLOTS = 256;

  private final EntryPool pool;

  /** A slot is an entry's handle, and then the bytes of all entries up to it. */
  @Hot private long[] ring = new long[2 * MIN_SLOTS];

  private long baseIndex;
  private long baseBytes;
  private Ballot baseBallot = Ballot.NONE;
  private long lastIndex;
  private long lastBytes;

  // The entries from this index on have one ballot, so nobody need look at them to learn it.
  private long lastBallotFrom;
  private long lastLeg;
  private long lastTerm;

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

  /** Good until any log of the node is next used. */
  EncodedEntry entry(long index) {
    return pool.read(handle(index));
  }

  long handle(long index) {
    return ring[slot(index)];
  }

  long leg(long index) {
    return hasLastBallot(index) ? lastLeg : ballot(index).leg();
  }

  long term(long index) {
    return hasLastBallot(index) ? lastTerm : ballot(index).term();
  }

  Ballot ballot(long index) {
    if (hasLastBallot(index)) {
      return new Ballot(lastLeg, lastTerm);
    }
    if (index == baseIndex) {
      return baseBallot;
    }
    EncodedEntry entry = entry(index);
    return new Ballot(entry.leg(), entry.term());
  }

  /** Whether the entry at an index was written in this leg and term. */
  boolean matches(long index, long leg, long term) {
    return hasLastBallot(index) ? leg == lastLeg && term == lastTerm : ballot(index).is(leg, term);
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

  /** Takes over an entry from the pool, which was written in that leg and term. */
  void append(long handle, long leg, long term) {
    if (2 * (lastIndex - baseIndex) == ring.length) {
      resize(ring.length);
    }
    if (leg != lastLeg || term != lastTerm) {
      baseBallot = ballot(baseIndex);
      lastBallotFrom = lastIndex + 1;
      lastLeg = leg;
      lastTerm = term;
    }
    lastBytes += EntryPool.size(handle);
    int slot = slot(++lastIndex);
    ring[slot] = handle;
    ring[slot + 1] = lastBytes;
  }

  void truncateAfter(long index) {
    if (index >= lastIndex) {
      return;
    }
    if (index < lastBallotFrom) {
      setLastBallot(index, ballot(index));
    }
    lastBytes = bytesThrough(index);
    giveBack(index, lastIndex);
    lastIndex = index;
  }

  void forgetThrough(long index) {
    if (index <= baseIndex) {
      return;
    }
    if (index < lastBallotFrom) {
      baseBallot = ballot(index);
    }
    baseBytes = bytesThrough(index);
    giveBack(baseIndex, index);
    baseIndex = index;
    if (ring.length > 2 * MAX_IDLE_SLOTS && lastIndex - baseIndex < MIN_SLOTS) {
      resize(MAX_IDLE_SLOTS);
    }
  }

  void restartAfter(long index, Ballot ballot) {
    truncateAfter(baseIndex);
    baseIndex = index;
    lastIndex = index;
    setLastBallot(index, ballot);
  }

  private boolean hasLastBallot(long index) {
    check(baseIndex <= index && index <= lastIndex, "a ballot that is used is in memory");
    return index >= lastBallotFrom;
  }

  private void setLastBallot(long from, Ballot ballot) {
    lastBallotFrom = from;
    lastLeg = ballot.leg();
    lastTerm = ballot.term();
  }

  private void giveBack(long after, long through) {
    for (long index = after + 1; index <= through; index++) {
      pool.giveBack(handle(index));
    }
  }

  private void resize(int slots) {
    var moved = new long[2 * slots];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      System.arraycopy(ring, slot(index), moved, (int) (2 * index) & (moved.length - 1), 2);
    }
    ring = moved;
  }

  private long bytesThrough(long index) {
    return index == lastIndex ? lastBytes : index == baseIndex ? baseBytes : ring[slot(index) + 1];
  }

  private int slot(long index) {
    check(baseIndex < index && index <= lastIndex, "an entry that is used is in memory");
    return (int) (2 * index) & (ring.length - 1);
  }
}
