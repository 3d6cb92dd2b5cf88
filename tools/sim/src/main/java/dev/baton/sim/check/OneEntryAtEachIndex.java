package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.Map;

/** No partition forks: all nodes, at all times, apply the same entry at the same index. */
final class OneEntryAtEachIndex implements Witness {
  private record Place(PartitionId partition, long index) {}

  private record Applied(int node, Entry entry) {}

  private final Map<Place, Applied> firstApplied = new HashMap<>();

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    Applied first =
        firstApplied.putIfAbsent(new Place(partition, index), new Applied(by.getNode(), entry));
    if (first != null) {
      Violation.unless(
          first.entry.equals(entry),
          this,
          () ->
              "%s index %d is {%s} on node %d, but was {%s} on node %d"
                  .formatted(
                      partition,
                      index,
                      Trace.text(entry),
                      by.getNode(),
                      Trace.text(first.entry),
                      first.node));
    }
  }
}
