package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.world.Violation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A batch with scheduled messages is acknowledged without an offset, and so is a stale retry. Its
 * plain records are in the log by then, and each scheduled message is owed until it is there too.
 */
public final class AcknowledgedAppears {
  public static final long NO_OFFSET = -1;

  private final Set<Sent> stored = new HashSet<>();
  private final Map<Sent, Timed> owed = new LinkedHashMap<>();

  /** The acknowledged messages that are due by a time, and not yet in the log. */
  public List<Timed> owed(PartitionId partition, long byMs) {
    return owed.values().stream()
        .filter(timed -> timed.message().partition().equals(partition) && timed.dueMs() <= byMs)
        .toList();
  }

  void stored(Sent batch) {
    stored.add(batch);
    owed.remove(batch);
  }

  public void acknowledged(Sent rest, List<Timed> scheduled, long offset) {
    Violation.unless(
        offset == NO_OFFSET && (rest.count() == 0 || stored.contains(rest)),
        this,
        () ->
            "%s acknowledged %s at offset %d, and has stored it: %b"
                .formatted(rest.partition(), rest, offset, stored.contains(rest)));
    scheduled.stream()
        .filter(timed -> !stored.contains(timed.message()))
        .forEach(timed -> owed.put(timed.message(), timed));
  }
}
