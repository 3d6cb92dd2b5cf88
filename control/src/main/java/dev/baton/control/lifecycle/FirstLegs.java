package dev.baton.control.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.baton.control.salvage.RecoveredState;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import dev.baton.core.state.TopicTable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Acts on this node's copy of the catalog. A first leg is committed there, once, so the empty state
 * that it implies is a fact like any other, and each member starts from it unasked.
 */
public final class FirstLegs {
  /** A sweep looks at every route, so topics that are deleted together share one. */
  private static final long SWEEP_DELAY_MS = 250;

  private final Host host;
  private final Replicas replicas;
  private final Map<Integer, Integer> partitionsSeen = new HashMap<>();
  private @Nullable CatalogContent lastCopy;
  private int growthsSeen;
  private int lastTopicSeen;
  private int purgesSwept;
  private boolean sweepDue;

  public FirstLegs(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public void onCatalogChanged(CatalogContent catalog) {
    TopicTable topics = catalog.topics();
    boolean onlyNew = catalog.equals(lastCopy) && topics.growths() == growthsSeen;
    growthsSeen = topics.growths();
    // A snapshot replaces the whole copy, and may skip a topic's entire life. After a recovery it
    // may also bring a purged topic back, whose routes would be refused until the sweep.
    if (!catalog.equals(lastCopy)) {
      lastCopy = catalog;
      sweep();
    } else if (catalog.topics().purges() != purgesSwept && !sweepDue) {
      sweepDue = true;
      host.scheduler().after(SWEEP_DELAY_MS, this::sweep);
    }
    for (Topic topic : onlyNew ? topics.after(lastTopicSeen) : topics.all()) {
      lastTopicSeen = topic.getNumber();
      int seen = partitionsSeen.getOrDefault(topic.getNumber(), 0);
      partitionsSeen.put(topic.getNumber(), topic.getFirstLegsCount());
      for (int index = seen; index < topic.getFirstLegsCount(); index++) {
        start(new PartitionId(topic.getNumber(), index), topic);
      }
    }
  }

  private void sweep() {
    TopicTable topics = requireNonNull(lastCopy).topics();
    sweepDue = false;
    purgesSwept = topics.purges();
    partitionsSeen.keySet().removeIf(topics::isPurged);
    host.routes().forget(topics::isPurged);
    replicas.dropPurged();
  }

  private void start(PartitionId partition, Topic topic) {
    Leg leg = topic.getFirstLegs(partition.index());
    Snapshot empty =
        RecoveredState.first(partition, leg, Math.max(topic.getFirstEpoch(), leg.getFirstEpoch()));
    Route first = empty.getRoute();
    host.routes().offer(first);
    if (!Routes.names(first, host.node())
        || requireNonNull(host.routes().get(partition)).getVersion() != first.getVersion()) {
      return;
    }
    // A disk that was lost may have a partition of this id, which the catalog had forgotten.
    Replica forgotten = replicas.get(partition);
    if (forgotten != null && forgotten.route().getVersion() < first.getVersion()) {
      replicas.adopt(empty);
    } else {
      replicas.create(empty);
    }
  }
}
