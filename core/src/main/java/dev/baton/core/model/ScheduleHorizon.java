package dev.baton.core.model;

import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import java.time.Duration;

/** How far ahead a record may be scheduled. */
public final class ScheduleHorizon {
  public static final String HEADER = "baton-deliver-at";

  private static final Duration HORIZON = Duration.ofDays(366);

  private ScheduleHorizon() {}

  public static void markIfTooFar(Records.Builder batch, long nowMs) {
    long dueMs = batch.getScheduledList().stream().mapToLong(Scheduled::getDueMs).max().orElse(0);
    long untilMs = dueMs - HORIZON.toMillis();
    if (nowMs < untilMs) {
      batch
          .getTooFarBuilder()
          .setUntilMs(untilMs)
          .setRefusal(complaint("" + dueMs, "is more than " + HORIZON.toDays() + " days ahead"));
    }
  }

  public static String complaint(String value, String fault) {
    return "The header " + HEADER + "=\"" + value + "\" " + fault;
  }
}
