package dev.baton.core.state;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.Hot;
import dev.baton.core.proto.Snapshot;
import java.util.ArrayList;
import java.util.List;

/** Which term wrote each committed index, so that a snapshot shows which of a tail committed. */
public final class TermHistory {
  private final List<Snapshot.TermStart> starts;
  @Hot private Ballot last;

  public TermHistory(Snapshot snapshot) {
    starts = new ArrayList<>(snapshot.getTermsList());
    last = starts.isEmpty() ? Ballot.NONE : ballot(starts.getLast());
  }

  /** The ballot of a committed index, or {@link Ballot#NONE} if it is no longer known. */
  public Ballot at(long index) {
    for (Snapshot.TermStart start : starts.reversed()) {
      if (start.getIndex() <= index) {
        return ballot(start);
      }
    }
    return Ballot.NONE;
  }

  Ballot last() {
    return last;
  }

  void add(long index, EncodedEntry entry) {
    if (!last.is(entry.leg(), entry.term())) {
      var ballot = new Ballot(entry.leg(), entry.term());
      check(ballot.compareTo(last) > 0, "ballots rise along a log", entry);
      last = ballot;
      starts.add(
          Snapshot.TermStart.newBuilder()
              .setLeg(last.leg())
              .setTerm(last.term())
              .setIndex(index)
              .build());
    }
  }

  void forgetBefore(long leg) {
    starts.removeIf(start -> start.getLeg() < leg);
  }

  void writeTo(Snapshot.Builder snapshot) {
    snapshot.addAllTerms(starts);
  }

  private static Ballot ballot(Snapshot.TermStart start) {
    return new Ballot(start.getLeg(), start.getTerm());
  }
}
