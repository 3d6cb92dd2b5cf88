package dev.baton.bench.check;

import dev.baton.bench.check.Event.Acknowledged;
import dev.baton.bench.check.Event.Finished;
import java.util.IntSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Every acknowledged message is read, at its acknowledged offset, by every subscribed group. */
final class AcknowledgedIsRead implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    return switch (event) {
      case Acknowledged(int message, long offset) when !NearIndexTable.fits(offset) ->
          "message %d was acknowledged at the impossible offset %d".formatted(message, offset);
      case Finished(String group) -> unread(group, history);
      default -> null;
    };
  }

  private static @Nullable String unread(String name, History history) {
    GroupHistory group = history.group(name);
    IntSummaryStatistics offsets =
        history
            .acknowledgedMessages()
            .filter(
                message -> {
                  int offset = history.offsetOf(message);
                  return !(group.hasRead(offset)
                          || group.hasExpired(offset)
                          || history.isCompacted())
                      || history.messageAt(offset) != message;
                })
            .map(history::offsetOf)
            .summaryStatistics();
    if (offsets.getCount() == 0) {
      return null;
    }
    return "%s never read %d messages acknowledged at offsets from %d to %d"
        .formatted(name, offsets.getCount(), offsets.getMin(), offsets.getMax());
  }
}
