package dev.baton.bench.check;

import java.util.IntSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Every message that was acknowledged without an offset is read by every subscribed group. {@link
 * NoDuplicates} holds it to the one offset at which it first appeared.
 */
final class AcceptedIsRead implements Check {
  @Override
  public @Nullable String inspect(Event event, History history) {
    if (!(event instanceof Event.Finished(String name)) || history.isCompacted()) {
      return null;
    }
    GroupHistory group = history.group(name);
    IntSummaryStatistics unread =
        history
            .acceptedMessages()
            .filter(
                message -> {
                  int offset = history.offsetOf(message);
                  return offset == NearIndexTable.ABSENT
                      || !(group.hasRead(offset) || group.hasExpired(offset));
                })
            .summaryStatistics();
    if (unread.getCount() <= group.expiredUnknown()) {
      return null;
    }
    return "%s never read %d messages that were acknowledged without an offset, from message %d on"
        .formatted(name, unread.getCount(), unread.getMin());
  }
}
