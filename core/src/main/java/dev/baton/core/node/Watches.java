package dev.baton.core.node;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells waiting readers when a partition has new records here, or a new route. */
final class Watches {
  private final Scheduler scheduler;
  private final Map<PartitionId, Set<Watcher>> watchers = new HashMap<>();
  private final Set<PartitionId> changed = new LinkedHashSet<>();

  private final class Watcher implements Broker.Watch {
    final PartitionId partition;
    final Runnable listener;
    boolean cancelled;

    Watcher(PartitionId partition, Runnable listener) {
      this.partition = partition;
      this.listener = listener;
    }

    @Override
    public void cancel() {
      cancelled = true;
      watchers.computeIfPresent(
          partition, (_, all) -> all.remove(this) && all.isEmpty() ? null : all);
    }
  }

  Watches(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Broker.Watch watch(PartitionId partition, Runnable listener) {
    var watcher = new Watcher(partition, listener);
    watchers.computeIfAbsent(partition, _ -> new LinkedHashSet<>()).add(watcher);
    return watcher;
  }

  /** Listeners run later, so that they see a settled replica, and once for many changes. */
  void onChanged(PartitionId partition) {
    if (watchers.containsKey(partition)) {
      if (changed.isEmpty()) {
        scheduler.soon(this::notifyWatchers);
      }
      changed.add(partition);
    }
  }

  private void notifyWatchers() {
    List<PartitionId> partitions = List.copyOf(changed);
    changed.clear();
    for (PartitionId partition : partitions) {
      for (Watcher watcher : List.copyOf(watchers.getOrDefault(partition, Set.of()))) {
        if (!watcher.cancelled) {
          watcher.listener.run();
        }
      }
    }
  }
}
