package dev.baton.control.node;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Tells waiting readers when a partition has new records here, or a new route. */
final class Watches {
  private final Scheduler scheduler;
  private final PartitionMap<Watched> watched = new PartitionMap<>();
  private final Queue<Watched> changed = new ArrayDeque<>();
  private boolean noticeDue;

  private static final class Watched {
    /**
     * With some that are cancelled. It only grows until it is replaced, so a pass is never upset.
     */
    List<Watcher> watchers = new ArrayList<>(1);

    int live;
    boolean isChanged;
  }

  private final class Watcher implements Broker.Watch {
    final PartitionId partition;
    final Watched all;
    final Runnable listener;
    boolean cancelled;

    Watcher(PartitionId partition, Watched all, Runnable listener) {
      this.partition = partition;
      this.all = all;
      this.listener = listener;
    }

    /** The list is swept only once half of it is cancelled, since thousands may leave together. */
    @Override
    public void cancel() {
      if (cancelled) {
        return;
      }
      cancelled = true;
      if (--all.live == 0) {
        watched.remove(partition);
      } else if (2 * all.live < all.watchers.size()) {
        all.watchers = new ArrayList<>(all.watchers);
        all.watchers.removeIf(watcher -> watcher.cancelled);
      }
    }
  }

  Watches(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Broker.Watch watch(PartitionId partition, Runnable listener) {
    Watched all = watched.computeIfAbsent(partition, _ -> new Watched());
    var watcher = new Watcher(partition, all, listener);
    all.watchers.add(watcher);
    all.live++;
    return watcher;
  }

  /** Listeners run later, so that they see a settled replica, and once for many changes. */
  void onChanged(PartitionId partition) {
    Watched all = watched.get(partition);
    if (all != null && !all.isChanged) {
      all.isChanged = true;
      changed.add(all);
      if (!noticeDue) {
        noticeDue = true;
        scheduler.soon(this::notifyWatchers);
      }
    }
  }

  private void notifyWatchers() {
    noticeDue = false;
    for (int due = changed.size(); due > 0; due--) {
      Watched all = changed.remove();
      all.isChanged = false;
      List<Watcher> watchers = all.watchers;
      for (int i = 0, count = watchers.size(); i < count; i++) {
        if (!watchers.get(i).cancelled) {
          watchers.get(i).listener.run();
        }
      }
    }
  }
}
