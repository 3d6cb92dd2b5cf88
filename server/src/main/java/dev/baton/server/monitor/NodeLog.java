package dev.baton.server.monitor;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Standing.Stage;
import dev.baton.core.proto.Vitals;
import java.util.Arrays;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes what the core does to the log and the meters, and passes on what the process must act on.
 * One failover touches thousands of partitions, so their events are logged as counts.
 */
public final class NodeLog implements Observer {
  private static final Logger LOG = LoggerFactory.getLogger("dev.baton.Node");
  private static final long COUNT_PERIOD_MS = 10_000;
  private static final Event[] EVENTS = Event.values();

  private final Scheduler scheduler;
  private final Meters meters;
  private final Consumer<Vitals.Builder> clientVitals;
  private final Consumer<Stage> onStage;
  private final Consumer<String> onRefusal;
  private final long[] counts = new long[EVENTS.length];
  private boolean counting;

  public NodeLog(
      Scheduler scheduler,
      Meters meters,
      Consumer<Vitals.Builder> clientVitals,
      Consumer<Stage> onStage,
      Consumer<String> onRefusal) {
    this.scheduler = scheduler;
    this.meters = meters;
    this.clientVitals = clientVitals;
    this.onStage = onStage;
    this.onRefusal = onRefusal;
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // Some events come with every request, so none may allocate.
  public void on(Event event, PartitionId partition) {
    meters.count(event);
    if (counts[event.ordinal()]++ == 0 && event == Event.DIGEST_MISMATCH) {
      LOG.warn("This node's history of {} does not match its digest", partition);
    }
    if (!counting) {
      counting = true;
      scheduler.after(COUNT_PERIOD_MS, this::logCounts);
    }
  }

  @Override
  public void timed(Timing timing, long ms) {
    meters.time(timing, ms);
  }

  @Override
  public void copied(long bytes) {
    meters.copied(bytes);
  }

  @Override
  public void addVitals(Vitals.Builder vitals) {
    meters.addTo(vitals);
    clientVitals.accept(vitals);
  }

  @Override
  public void log(String message) {
    LOG.info("{}", message);
  }

  @Override
  public void leading(PartitionId partition, long leg, long term) {
    if (partition.isControl() || partition.equals(PartitionId.CATALOG)) {
      LOG.info("Leading the {} partition in leg {}, term {}", partition, leg, term);
    }
  }

  @Override
  public void stageChanged(Stage stage) {
    LOG.info("The node is {}", label(stage));
    onStage.accept(stage);
  }

  @Override
  public void refused(String reason) {
    onRefusal.accept(reason);
  }

  public static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private void logCounts() {
    var line = new StringJoiner(" ");
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] > 0) {
        line.add(label(EVENTS[i]) + "=" + counts[i]);
      }
    }
    LOG.info("In the last {} s: {}", COUNT_PERIOD_MS / 1000, line);
    Arrays.fill(counts, 0);
    counting = false;
  }
}
