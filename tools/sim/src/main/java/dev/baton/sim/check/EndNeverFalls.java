package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/** A confirmed end offset covers all that any client had been shown before it was asked for. */
public final class EndNeverFalls {
  private final Map<PartitionId, Long> ends = new HashMap<>();

  /** The highest end that any acknowledgement, read or barrier has shown. */
  public long known(PartitionId partition) {
    return ends.getOrDefault(partition, 0L);
  }

  public void confirmed(PartitionId partition, long knownWhenAsked, long end) {
    Violation.unless(
        end >= knownWhenAsked,
        this,
        () -> "%s ends at %d, but had reached %d".formatted(partition, end, knownWhenAsked));
    shown(partition, end);
  }

  void shown(PartitionId partition, long end) {
    ends.merge(partition, end, Math::max);
  }
}
