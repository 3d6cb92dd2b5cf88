package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.Map;

/** A sealed leg takes no entry that changes state, so two legs never both accept writes. */
final class NothingAfterTheSeal implements Witness {
  private record Leg(PartitionId partition, long number) {}

  private final Map<Leg, Long> sealIndexes = new HashMap<>();

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    var leg = new Leg(partition, entry.getLeg());
    Long sealIndex = sealIndexes.get(leg);
    if (sealIndex != null) {
      Violation.unless(
          index <= sealIndex || entry.hasNoOp(),
          this,
          () ->
              "%s was sealed at index %d, but has {%s} at %d"
                  .formatted(leg, sealIndex, Trace.text(entry), index));
    } else if (entry.hasSeal()) {
      sealIndexes.put(leg, index);
    }
  }
}
