package dev.baton.server.monitor;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.NodeState.Stage;
import dev.baton.core.proto.NodeStats;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes what the core does to the log and the meters, and passes on what the process must act on.
 */
public final class NodeLog implements Observer {
  private static final Logger LOG = LoggerFactory.getLogger("dev.baton.Node");

  private final ActivityLog activity;
  private final Meters meters;
  private final BiConsumer<NodeStats.Builder, Runnable> clientStats;
  private final Consumer<Stage> onStage;
  private final Consumer<String> onRefusal;

  public NodeLog(
      Scheduler scheduler,
      Meters meters,
      BiConsumer<NodeStats.Builder, Runnable> clientStats,
      Consumer<Stage> onStage,
      Consumer<String> onRefusal) {
    this.activity = new ActivityLog(LOG, scheduler);
    this.meters = meters;
    this.clientStats = clientStats;
    this.onStage = onStage;
    this.onRefusal = onRefusal;
  }

  @Override
  public void on(Event event, PartitionId partition) {
    meters.count(event);
    activity.on(event);
  }

  @Override
  public void measured(NodeState state) {
    meters.measured(state);
  }

  @Override
  public void timed(Timing timing, long ms) {
    meters.time(timing, ms);
    if (timing == Timing.SEAL_TO_OPEN) {
      activity.onOpened(ms);
    }
  }

  @Override
  public void copied(long bytes) {
    meters.copied(bytes);
  }

  @Override
  public void addStats(NodeStats.Builder stats, Runnable done) {
    meters.addTo(stats);
    clientStats.accept(stats, done);
  }

  @Override
  public void log(String message) {
    LOG.info("{}", sentence(message));
  }

  @Override
  public void warn(String message) {
    LOG.warn("{}", sentence(message));
  }

  @Override
  public void leading(PartitionId partition, long leg, long term) {
    if (partition.isControl() || partition.equals(PartitionId.CATALOG)) {
      String role = partition.isControl() ? "is its cluster's controller" : "leads the catalog";
      LOG.info("This node {} (leg {}, term {})", role, leg, term);
    }
  }

  @Override
  public void stageChanged(Stage stage) {
    if (stage != Stage.ADMITTED) {
      LOG.info("The node is {}", label(stage));
    } else {
      LOG.info("The node has joined its cluster, and is catching up on the catalog");
    }
    onStage.accept(stage);
  }

  @Override
  public void refused(String reason) {
    onRefusal.accept(reason);
  }

  public static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String sentence(String message) {
    return Character.toUpperCase(message.charAt(0)) + message.substring(1);
  }
}
