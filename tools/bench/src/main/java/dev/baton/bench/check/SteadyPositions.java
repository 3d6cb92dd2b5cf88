package dev.baton.bench.check;

import dev.baton.bench.check.Event.Assigned;
import dev.baton.bench.check.Event.Read;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A consumer reads offset after offset. It changes position only when it is assigned the partition,
 * and then to its group's commit. A client's silent offset reset shows here as a jump.
 */
final class SteadyPositions implements Check {
  /** Just after an assignment, {@code offset} is only a floor: a later commit may have applied. */
  private record Position(long offset, boolean resuming) {}

  private static final Position START = new Position(0, false);

  private final Map<Reader, Position> positions = new HashMap<>();

  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Assigned(Reader reader)) {
      long committed = history.group(reader.group()).highestCommitAcknowledged();
      positions.put(reader, new Position(Math.max(0, committed), true));
    } else if (event instanceof Event.Reset(Reader reader, long from, long start) && start > from) {
      positions.put(reader, new Position(start, false));
    } else if (event instanceof Read(Reader reader, long offset, var _)) {
      Position expected = positions.getOrDefault(reader, START);
      positions.put(reader, new Position(offset + 1, false));
      if (history.isCompacted() && offset >= expected.offset()) {
        return null;
      }
      if (expected.resuming()) {
        long ceiling = Math.max(0, history.group(reader.group()).highestCommitSent());
        if (offset < expected.offset() || offset > ceiling) {
          return "%s resumed at offset %d, but its group's commit was from %d to %d"
              .formatted(reader, offset, expected.offset(), ceiling);
        }
      } else if (offset != expected.offset()) {
        return "%s jumped from offset %d to %d without a rebalance"
            .formatted(reader, expected.offset(), offset);
      }
    }
    return null;
  }
}
