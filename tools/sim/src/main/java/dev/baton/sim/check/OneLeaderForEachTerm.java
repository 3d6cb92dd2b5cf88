package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.Map;

/** One incarnation, ever, leads each term of a leg. */
final class OneLeaderForEachTerm implements Witness {
  private record Term(PartitionId partition, long leg, long term) {}

  private final Map<Term, Member> leaders = new HashMap<>();

  @Override
  public void leading(Member leader, PartitionId partition, long leg, long term) {
    var key = new Term(partition, leg, term);
    Member first = leaders.computeIfAbsent(key, _ -> leader);
    Violation.unless(
        first.equals(leader),
        this,
        () -> "%s is led by {%s} and {%s}".formatted(key, Trace.text(first), Trace.text(leader)));
  }
}
