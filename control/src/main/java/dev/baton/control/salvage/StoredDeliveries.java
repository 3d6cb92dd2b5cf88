package dev.baton.control.salvage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.state.DataContent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Finds the scheduled messages that a log has as pending, and that a store beyond it has as
 * delivered. A delivery changes no byte of its message, and of equal ones takes the oldest.
 */
final class StoredDeliveries {
  /** Lanes are read soonest first, so those left out are the least likely to have come due. */
  private static final int MAX_MESSAGES = 200_000;

  private record Place(PartitionId lane, long offset) {}

  private final Map<UUID, List<Place>> scheduled = new HashMap<>();
  private final NavigableMap<Long, List<Place>> candidatesByOffset = new TreeMap<>();
  private int messages;

  /** All lanes must come before the records. */
  void note(PartitionId key, Batch batch) {
    if (!key.equals(key.owner())) {
      if (messages++ < MAX_MESSAGES) {
        scheduled
            .computeIfAbsent(hash(batch), _ -> new ArrayList<>(1))
            .add(new Place(key, batch.getBaseOffset()));
      }
    } else if (batch.getCount() == 1 && !scheduled.isEmpty()) {
      List<Place> candidates = scheduled.get(hash(batch));
      if (candidates != null) {
        candidatesByOffset.put(batch.getBaseOffset(), candidates);
      }
    }
  }

  /** Ends one message's wait for each delivery that lies beyond the state. */
  void applyTo(DataContent data) {
    for (List<Place> candidates : candidatesByOffset.tailMap(data.endOffset()).values()) {
      for (Place place : candidates) {
        if (data.schedule().noteDelivered(place.lane(), place.offset())) {
          break;
        }
      }
    }
  }

  private static UUID hash(Batch batch) {
    return UUID.nameUUIDFromBytes(batch.getPayload().toByteArray());
  }
}
