package dev.baton.core.service;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits what the {@link BoundLookups} of all a node's partitions hold. Past the limit, the
 * partition with the oldest news forgets all of its own, so its members' starts stay unknown.
 */
public final class LookupBudget {
  private static final int EVENT_BYTES = 64;

  private final long maxEvents;

  /** Only those that hold any. The one that has gone longest without a new event is first. */
  private final SequencedMap<BoundLookups, Integer> held = new LinkedHashMap<>();

  private long events;

  public LookupBudget(long maxBytes) {
    maxEvents = maxBytes / EVENT_BYTES;
  }

  void onAdded(BoundLookups partition, int count) {
    onRemoved(partition, 0);
    held.put(partition, count);
    events += count;
    while (events > maxEvents) {
      held.firstEntry().getKey().forget();
    }
  }

  void onRemoved(BoundLookups partition, int left) {
    Integer before = left == 0 ? held.remove(partition) : held.replace(partition, left);
    if (before != null) {
      events -= before - left;
    }
  }
}
