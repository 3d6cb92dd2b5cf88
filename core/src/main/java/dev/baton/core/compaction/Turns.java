package dev.baton.core.compaction;

import dev.baton.core.port.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Lets one partition at a time have a key map, in the order of asking. Each asks only once. */
final class Turns {
  private final Scheduler scheduler;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private @Nullable Runnable holder;

  Turns(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The turn begins with the action, later, and lasts until {@link #leave}. */
  void await(Runnable action) {
    waiting.add(action);
    scheduler.soon(this::next);
  }

  /** Ends the action's turn, or its wait for one. */
  void leave(Runnable action) {
    if (!waiting.remove(action) && action.equals(holder)) {
      holder = null;
      scheduler.soon(this::next);
    }
  }

  private void next() {
    if (holder == null && !waiting.isEmpty()) {
      holder = waiting.removeFirst();
      holder.run();
    }
  }
}
