package dev.baton.adopt.report;

import dev.baton.adopt.report.LogCursor.Item;
import dev.baton.adopt.report.LogCursor.Kind;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks that Baton hides a transaction's records if its marker is an abort, and only then. */
final class OutcomeCheck {
  /** By producer, the latest record of each transaction that is open in Baton's log. */
  private final Map<Long, Item> open = new HashMap<>();

  /**
   * Those of which Kafka has no record so far, with their first offsets. It may drop their markers.
   */
  private final Map<Long, Long> spent = new HashMap<>();

  private final boolean mayLackMarkers;
  private long startOffset;

  /** {@code mayLackMarkers} suspects gaps in Baton's log, as it does no harm to copy afresh. */
  OutcomeCheck(boolean mayLackMarkers) {
    this.mayLackMarkers = mayLackMarkers;
  }

  /** Takes the next item, and the side that alone has it. Gives what is wrong, if anything. */
  @Nullable String add(Item item, @Nullable Side only, long startOffset) {
    if (startOffset > this.startOffset) {
      // Their markers may have expired unread.
      this.startOffset = startOffset;
      open.values().removeIf(it -> it.offset() < startOffset);
      spent.keySet().retainAll(open.keySet());
    }
    long producer = item.transaction();
    if (only == Side.KAFKA) {
      return item.isMarker() && open.containsKey(producer) ? only.aloneHas(item.offset()) : null;
    }
    if (mayLackMarkers && item.followsGap() && !spent.isEmpty()) {
      return "Kafka has removed the transaction at offset %d, and Baton may lack its marker"
          .formatted(spent.values().iterator().next());
    }
    if (producer < 0) {
      return null;
    }
    Item last = item.isMarker() ? open.remove(producer) : open.put(producer, item);
    if (item.isMarker() || only == null) {
      spent.remove(producer);
    } else if (last == null) {
      spent.put(producer, item.offset());
    }
    return last == null || isAborted(last) == isAborted(item)
        ? null
        : "Baton takes the transaction at offset %d for %s, and its marker does not"
            .formatted(last.offset(), isAborted(last) ? "aborted" : "committed");
  }

  private static boolean isAborted(Item item) {
    return item.kind() == Kind.HIDDEN || item.kind() == Kind.ABORT;
  }
}
