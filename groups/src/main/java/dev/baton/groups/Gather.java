package dev.baton.groups;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for several callbacks, any of which may come at once. */
final class Gather {
  private int waiting;
  private @Nullable Runnable next;

  /** Wraps a callback that must run before {@link #then}'s action does. */
  <T> Consumer<T> part(Consumer<T> callback) {
    waiting++;
    return result -> {
      callback.accept(result);
      if (--waiting == 0 && next != null) {
        next.run();
      }
    };
  }

  /** Call it once, after the last {@link #part}. */
  void then(Runnable action) {
    next = action;
    if (waiting == 0) {
      action.run();
    }
  }
}
