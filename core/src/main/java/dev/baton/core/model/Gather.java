package dev.baton.core.model;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for all parts of a request, any of which may finish before the next has started. */
public final class Gather {
  private int unfinished;
  private @Nullable Runnable next;

  public void partStarted() {
    unfinished++;
  }

  public void partDone() {
    if (--unfinished == 0 && next != null) {
      next.run();
    }
  }

  /** Starts a part that is done once the callback has run. */
  public <T> Consumer<T> part(Consumer<T> callback) {
    partStarted();
    return result -> {
      callback.accept(result);
      partDone();
    };
  }

  /** Call it once, after the last part has started. */
  public void then(Runnable action) {
    next = action;
    if (unfinished == 0) {
      action.run();
    }
  }
}
