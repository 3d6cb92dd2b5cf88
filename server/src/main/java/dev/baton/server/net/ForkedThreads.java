package dev.baton.server.net;

import dev.baton.core.model.BrokenInvariant;
import dev.baton.core.port.DataThreads;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The protocol loop, and helper threads that sleep until it forks.
 *
 * <p>Each thread starts with the same stripes in every fork, as their partitions are in its core's
 * cache. It then takes those that others have not begun, so the loop never waits for a helper that
 * is slow to wake or has no CPU. {@code ForkJoinPool} has no such affinity.
 */
public final class ForkedThreads implements DataThreads, AutoCloseable {
  public static final int MAX_THREADS = 16;

  /** With more, the threads end closer together, and each stripe batches less. */
  private static final int STRIPES_PER_THREAD = 2;

  /** A step takes 1 to 3 µs, and waking a thread about 30. */
  private static final int STEPS_PER_THREAD = 32;

  /** A longer wait for the last stripe costs more CPU than sleeping and being woken does. */
  private static final long SPIN_NANOS = 10_000;

  private final class Fork {
    final IntConsumer action;
    final Thread loop = Thread.currentThread();

    /** A bit for each stripe. */
    final AtomicLong unclaimed = new AtomicLong(-1L >>> (Long.SIZE - stripes()));

    final AtomicInteger unfinished = new AtomicInteger(stripes());
    volatile boolean loopSleeps;
    volatile @Nullable Throwable failure;

    Fork(IntConsumer action) {
      this.action = action;
    }
  }

  private final class Helper extends Thread {
    final int number;
    int stripe;

    Helper(int number) {
      super("data-" + number);
      this.number = number;
      setDaemon(true);
    }

    @Override
    public void run() {
      while (!closed) {
        Fork latest = fork;
        if (latest != null) {
          work(latest, number, next -> stripe = next);
        }
        LockSupport.park();
      }
    }
  }

  private final List<Helper> helpers;
  private volatile @Nullable Fork fork;
  private volatile boolean closed;
  private int loopsStripe;

  /**
   * @param threads with the loop's own. With one there are no stripes.
   */
  public ForkedThreads(int threads) {
    helpers = IntStream.range(1, threads).mapToObj(Helper::new).toList();
    helpers.forEach(Thread::start);
  }

  @Override
  public int stripes() {
    return helpers.isEmpty() ? 0 : (helpers.size() + 1) * STRIPES_PER_THREAD;
  }

  @Override
  public boolean isWorthForking(int steps) {
    return steps >= 2 * STEPS_PER_THREAD;
  }

  @Override
  public void forkAndJoin(int steps, IntConsumer stripe) {
    var started = new Fork(stripe);
    fork = started;
    for (int i = 0; i < Math.min(helpers.size(), steps / STEPS_PER_THREAD - 1); i++) {
      LockSupport.unpark(helpers.get(i));
    }
    work(started, 0, next -> loopsStripe = next);
    join(started);
    Throwable failure = started.failure;
    if (failure instanceof Error error) {
      throw error;
    }
    if (failure != null) {
      throw new BrokenInvariant("a data thread failed: " + failure, failure);
    }
  }

  @Override
  public int currentStripe() {
    return Thread.currentThread() instanceof Helper helper ? helper.stripe : loopsStripe;
  }

  @Override
  public void close() {
    closed = true;
    helpers.forEach(LockSupport::unpark);
  }

  private static void work(Fork fork, int thread, IntConsumer enter) {
    long own = ((1L << STRIPES_PER_THREAD) - 1) << (thread * STRIPES_PER_THREAD);
    for (long left = fork.unclaimed.get(); left != 0; left = fork.unclaimed.get()) {
      // Others' stripes are taken from the far end, which their owners reach last.
      long bit = (left & own) != 0 ? Long.lowestOneBit(left & own) : Long.highestOneBit(left);
      if (fork.unclaimed.compareAndSet(left, left ^ bit)) {
        enter.accept(Long.numberOfTrailingZeros(bit));
        run(fork, Long.numberOfTrailingZeros(bit));
      }
    }
  }

  private static void run(Fork fork, int stripe) {
    try {
      fork.action.accept(stripe);
    } catch (Throwable failure) {
      fork.failure = failure;
    }
    if (fork.unfinished.decrementAndGet() == 0 && fork.loopSleeps) {
      LockSupport.unpark(fork.loop);
    }
  }

  private static void join(Fork fork) {
    long startNanos = System.nanoTime();
    while (fork.unfinished.get() > 0 && System.nanoTime() - startNanos < SPIN_NANOS) {
      Thread.onSpinWait();
    }
    fork.loopSleeps = true;
    while (fork.unfinished.get() > 0) {
      LockSupport.park();
    }
  }
}
