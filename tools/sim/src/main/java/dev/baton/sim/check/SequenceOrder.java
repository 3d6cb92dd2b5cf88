package dev.baton.sim.check;

import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** An idempotent producer's batches are stored in the order of their sequence numbers. */
final class SequenceOrder {
  private final Map<Integer, TreeMap<Integer, Long>> offsetsByWriter = new HashMap<>();

  void placed(Sent batch, long offset) {
    if (!batch.ordered()) {
      return;
    }
    var offsets = offsetsByWriter.computeIfAbsent(batch.writer(), _ -> new TreeMap<>());
    var earlier = offsets.lowerEntry(batch.serial());
    var later = offsets.higherEntry(batch.serial());
    Violation.unless(
        (earlier == null || earlier.getValue() < offset)
            && (later == null || offset < later.getValue()),
        this,
        () ->
            "%s has %s at %d, but its neighbours, as serial=offset, are %s and %s"
                .formatted(batch.partition(), batch, offset, earlier, later));
    offsets.put(batch.serial(), offset);
  }
}
