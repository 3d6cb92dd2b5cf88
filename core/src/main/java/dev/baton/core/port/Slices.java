package dev.baton.core.port;

import java.util.Iterator;
import java.util.function.Consumer;

/** Works through many items, a few in each turn of the loop. */
public final class Slices {
  private static final int ITEMS_PER_TURN = 250;

  private Slices() {}

  public static <T> void run(
      Scheduler scheduler, Iterator<T> items, Consumer<T> work, Runnable done) {
    for (int i = 0; i < ITEMS_PER_TURN && items.hasNext(); i++) {
      work.accept(items.next());
    }
    if (items.hasNext()) {
      scheduler.soon(() -> run(scheduler, items, work, done));
    } else {
      done.run();
    }
  }
}
