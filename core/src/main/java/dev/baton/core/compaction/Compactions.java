package dev.baton.core.compaction;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.CompactionPause;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.OfferReport;
import dev.baton.core.proto.Topic;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The compacted partitions that this node leads. Those that cannot be cleaned grow without bound,
 * so it tells of them in the node's state, for status and metrics.
 */
public final class Compactions {
  /** Each change of the state is sent to every node. */
  private static final long ANNOUNCE_MS = 2_000;

  private final Resources resources;
  private final Host host;
  private final Map<PartitionId, Compaction> led = new HashMap<>();
  private final Map<PartitionId, CompactionPause> pauses = new HashMap<>();
  private boolean announcing;

  public Compactions(Resources resources) {
    this.resources = resources;
    this.host = resources.host;
  }

  /** Starts, changes or ends a partition's compaction, as its topic's config says. */
  public void configure(Replica replica, Leadership term, Compaction.Leader leader, Topic topic) {
    Compaction running = led.get(replica.id());
    if (!CleanupPolicy.compacts(topic)) {
      stop(replica.id());
    } else if (running != null) {
      running.configure(topic);
    } else {
      led.put(replica.id(), new Compaction(resources, this, replica, term, leader, topic));
    }
  }

  public void stop(PartitionId partition) {
    Compaction running = led.remove(partition);
    if (running != null) {
      running.stop();
      setPause(partition, null);
    }
  }

  public void onReport(Member from, PartitionId partition, OfferReport report) {
    Compaction running = led.get(partition);
    if (running != null) {
      running.onReport(from, report);
    }
  }

  public void onClientTrim(PartitionId partition, long beforeOffset) {
    Compaction running = led.get(partition);
    if (running != null) {
      running.onClientTrim(beforeOffset);
    }
  }

  public boolean shouldClientTrimWait(PartitionId partition, long beforeOffset) {
    Compaction running = led.get(partition);
    return running != null && running.shouldClientTrimWait(beforeOffset);
  }

  void setPause(PartitionId partition, @Nullable CompactionPause pause) {
    CompactionPause before =
        pause == null ? pauses.remove(partition) : pauses.put(partition, pause);
    if (!Objects.equals(before, pause) && !announcing) {
      announcing = true;
      host.scheduler().after(ANNOUNCE_MS, this::announce);
    }
  }

  private void announce() {
    announcing = false;
    NodeState own = host.directory().nodeState();
    NodeState.Builder next = own.toBuilder().clearCompactionPause();
    if (!pauses.isEmpty()) {
      CompactionPause worst =
          Collections.max(
              pauses.values(), Comparator.comparingLong(CompactionPause::getDirtyBytes));
      long dirtyBytes = pauses.values().stream().mapToLong(CompactionPause::getDirtyBytes).sum();
      next.setCompactionPause(
          worst.toBuilder().setPartitions(pauses.size()).setDirtyBytes(dirtyBytes));
      if (!own.hasCompactionPause()) {
        host.observer()
            .warn("compaction of " + worst.getPartition() + " is paused: " + worst.getCause());
      }
    }
    host.directory().setNodeState(next);
  }
}
