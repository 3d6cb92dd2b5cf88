package dev.baton.control.node;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Tells waiting readers when a partition has new records here, or a new route. */
final class Watches {
  private final Scheduler scheduler;
  private final PartitionMap<Watched> watched = new PartitionMap<>();
  private List<Watched> changed = new ArrayList<>();

  private static final class Watched {
    /** Replaced at every change, as a listener may start or cancel a watch. */
    List<Watcher> watchers = List.of();

    boolean isChanged;
  }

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
      if (!cancelled) {
        cancelled = true;
        Watched all = requireNonNull(watched.get(partition));
        all.watchers = all.watchers.stream().filter(watcher -> !watcher.cancelled).toList();
        if (all.watchers.isEmpty()) {
          watched.remove(partition);
        }
      }
    }
  }

  Watches(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Broker.Watch watch(PartitionId partition, Runnable listener) {
    var watcher = new Watcher(partition, listener);
    Watched all = watched.computeIfAbsent(partition, _ -> new Watched());
    all.watchers = Stream.concat(all.watchers.stream(), Stream.of(watcher)).toList();
    return watcher;
  }

  /** Listeners run later, so that they see a settled replica, and once for many changes. */
  void onChanged(PartitionId partition) {
    Watched all = watched.get(partition);
    if (all != null && !all.isChanged) {
      if (changed.isEmpty()) {
        scheduler.soon(this::notifyWatchers);
      }
      all.isChanged = true;
      changed.add(all);
    }
  }

  private void notifyWatchers() {
    List<Watched> due = changed;
    changed = new ArrayList<>();
    for (Watched all : due) {
      all.isChanged = false;
      for (Watcher watcher : all.watchers) {
        if (!watcher.cancelled) {
          watcher.listener.run();
        }
      }
    }
  }
}
