package dev.baton.core.port;

import java.util.function.IntConsumer;

/** The threads among which the protocol loop divides its work on batches. It is one of them. */
public interface DataThreads {
  /** The loop works alone, and queues nothing. */
  DataThreads NONE =
      new DataThreads() {
        @Override
        public int stripes() {
          return 0;
        }

        @Override
        public boolean isWorthForking(int steps) {
          return false;
        }

        @Override
        public void forkAndJoin(int steps, IntConsumer stripe) {}

        @Override
        public int currentStripe() {
          throw new IllegalStateException("the loop has not forked");
        }
      };

  /** How many sets the data partitions are divided into. It never changes. */
  int stripes();

  /** Runs the action on the loop, once that has queued all that its present turn brings. */
  default void afterTurn(Scheduler loop, Runnable action) {
    loop.soon(action);
  }

  /** Whether so many steps take longer than waking another thread does. */
  boolean isWorthForking(int steps);

  /**
   * Runs the action once for each stripe, on any threads and in any order, and returns when all
   * have ended. Each sees all that was written before the call, and the caller all that they wrote.
   */
  void forkAndJoin(int steps, IntConsumer stripe);

  /** The stripe that the calling thread is running, inside {@link #forkAndJoin}. */
  int currentStripe();
}
