package dev.baton.server.monitor;

import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;

/**
 * Logs what happens to partitions as counts, since one failover touches thousands. The first line
 * comes within a second, and later ones every ten while things go on. Routine steps are left to the
 * metrics, so a steady node logs nothing.
 */
final class ActivityLog {
  private static final long FIRST_LINE_MS = 1_000;
  private static final long PERIOD_MS = 10_000;

  private static final Map<Event, String> NEWS =
      Map.of(
          Event.ELECTED, "taken over by election",
          Event.ELECTED_BY_ALL_MEMBERS, "restarted by all their members",
          Event.STEPPED_DOWN, "given up",
          Event.SEALED, "handed off",
          Event.RENEWED, "renewed on the same nodes",
          Event.RELEASED, "released, with history whole on every member",
          Event.REPLICA_DROPPED, "deleted here, as no longer needed",
          Event.MEMBER_REPLACED, "given a new member for one that is down",
          Event.REBALANCED, "reassigned for balance");

  private static final Map<Event, String> WARNINGS =
      Map.of(
          Event.CALL_TIMED_OUT, "Requests that found no leader in time",
          Event.DAMAGE_FOUND, "Damaged blocks in the store, to be copied again from peers");

  private final Logger log;
  private final Scheduler scheduler;
  private final Map<Event, Integer> counts = new EnumMap<>(Event.class);
  private int opened;
  private long slowestOpenMs;
  private boolean due;

  ActivityLog(Logger log, Scheduler scheduler) {
    this.log = log;
    this.scheduler = scheduler;
  }

  void on(Event event) {
    if (NEWS.containsKey(event) || WARNINGS.containsKey(event)) {
      counts.merge(event, 1, Integer::sum);
      writeAfter(FIRST_LINE_MS);
    }
  }

  void onOpened(long sinceSealMs) {
    opened++;
    slowestOpenMs = Math.max(slowestOpenMs, sinceSealMs);
    writeAfter(FIRST_LINE_MS);
  }

  private void writeAfter(long delayMs) {
    if (!due) {
      due = true;
      scheduler.after(delayMs, this::write);
    }
  }

  private void write() {
    due = false;
    if (counts.isEmpty() && opened == 0) {
      return;
    }
    List<String> news = new ArrayList<>();
    if (opened > 0) {
      news.add(opened + " taken over by handoff, at most " + slowestOpenMs + " ms after the seal");
    }
    counts.forEach(
        (event, count) -> {
          if (NEWS.containsKey(event)) {
            news.add(count + " " + NEWS.get(event));
          } else {
            log.warn("{}: {}", WARNINGS.get(event), count);
          }
        });
    if (!news.isEmpty()) {
      log.info("Partitions: {}", String.join("; ", news));
    }
    counts.clear();
    opened = 0;
    slowestOpenMs = 0;
    writeAfter(PERIOD_MS);
  }
}
