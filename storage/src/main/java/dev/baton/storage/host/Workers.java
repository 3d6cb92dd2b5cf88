package dev.baton.storage.host;

import static java.util.Objects.requireNonNullElse;

import dev.baton.core.port.Scale;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Passes work between the host's threads. After the first failure, or a stop, nothing more is run,
 * so nothing more is acknowledged.
 */
public final class Workers {
  /** Work whose failure is fatal to the node. */
  public interface Task {
    void run() throws IOException;
  }

  private final StorageHost host;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final AtomicLong readsBegun = new AtomicLong();
  private final NavigableSet<Long> unfinishedReads = new ConcurrentSkipListSet<>();

  public Workers(StorageHost host) {
    this.host = host;
  }

  public void onLoop(Runnable action) {
    submit(host.protocolLoop(), action::run);
  }

  public void onLoopAfter(long delayMs, Runnable action) {
    submit(task -> host.delay().after(delayMs, task), () -> onLoop(action));
  }

  public void onJournalWriter(Task task) {
    submit(host.journalWriter(), task);
  }

  public void onJournalBusy() {
    host.onJournalBusy().run();
  }

  /** Long writes call this between their steps, so that a late journal has the whole disk. */
  public void giveWayToJournal(BooleanSupplier mayWait) {
    host.awaitLateJournal().accept(mayWait);
  }

  public Scale scale() {
    return host.scale();
  }

  public void inBackground(Task task) {
    submit(host.background(), task);
  }

  public void onReader(Task task) {
    long number = readsBegun.incrementAndGet();
    unfinishedReads.add(number);
    submit(
        host.readers(),
        () -> {
          task.run();
          unfinishedReads.remove(number);
        });
  }

  /** The number of the oldest read that has not finished, or zero. */
  public long oldestRead() {
    return requireNonNullElse(unfinishedReads.ceiling(0L), 0L);
  }

  /** Long tasks in the background call this between their steps, and go on if it returns true. */
  public boolean rest(long ms) {
    if (ms > 0) {
      host.sleep().accept(ms);
    }
    return !stopped.get();
  }

  public void stop() {
    stopped.set(true);
  }

  private void submit(Executor executor, Task task) {
    try {
      executor.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException shuttingDown) {
      stop();
    }
  }

  private void runGuarded(Task task) {
    if (stopped.get()) {
      return;
    }
    try {
      task.run();
    } catch (IOException | RuntimeException | Error failure) {
      if (!stopped.getAndSet(true)) {
        host.fatal().accept(failure);
      }
    }
  }
}
