package dev.baton.bench.check;

import dev.baton.bench.check.Event.Read;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A producer's messages lie in a partition in the order in which it sent them. Scheduled ones are
 * exempt.
 */
final class ProducerOrder implements Check {
  private final Map<Integer, Integer> lastMessageByProducer = new HashMap<>();

  /**
   * Only the first reader of an offset counts. {@link OneValuePerOffset} holds the others to it.
   */
  private long inspectedEnd;

  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Read(var _, long offset, var stamp)
        && offset >= inspectedEnd
        && stamp != null
        && !stamp.isScheduled()
        && history.wasSent(stamp)) {
      inspectedEnd = offset + 1;
      Integer last = lastMessageByProducer.put(stamp.producer(), stamp.message());
      if (last != null && last > stamp.message()) {
        return "producer %d's message %d, at offset %d, lies after its later message %d"
            .formatted(stamp.producer(), stamp.message(), offset, last);
      }
    }
    return null;
  }
}
