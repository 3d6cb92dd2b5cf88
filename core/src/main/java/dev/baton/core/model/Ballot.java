package dev.baton.core.model;

import dev.baton.core.proto.Entry;

/** The leg and term in which an entry was written. Later ones compare higher. */
public record Ballot(long leg, long term) implements Comparable<Ballot> {
  /** Precedes a partition's first entry. */
  public static final Ballot NONE = new Ballot(0, 0);

  /** The term of the leader that a seal names. Elections begin above it. */
  public static final long FIRST_TERM = 1;

  public static Ballot of(Entry entry) {
    return new Ballot(entry.getLeg(), entry.getTerm());
  }

  public boolean is(long otherLeg, long otherTerm) {
    return leg == otherLeg && term == otherTerm;
  }

  @Override
  public int compareTo(Ballot other) {
    return leg != other.leg ? Long.compare(leg, other.leg) : Long.compare(term, other.term);
  }
}
