package dev.baton.storage.host;

import dev.baton.core.port.Scale;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * The threads, time and chance that storage runs on. No executor may run a task inside {@code
 * execute}. None need keep tasks in order, and no task waits for a later one, so one thread can
 * play them all.
 *
 * @param protocolLoop the one thread that calls the journal and the store, and gets their callbacks
 * @param journalWriter writes and syncs the journal
 * @param onJournalBusy told by that writer of a sync that many records shared. The host may then
 *     put off its next task a little, so that more share the next
 * @param awaitLateJournal holds a background thread until the journal's present sync has ended, if
 *     that has taken {@link #LATE_SYNC_MS} and the given condition holds
 * @param background writes and merges the store's files, and prepares the journal's
 * @param readers read the store's files
 * @param sleep holds a background thread for some milliseconds, or returns at once
 * @param random used only to draw a disk's id
 * @param fatal told once, on any of these threads, that storage has failed and the node must stop
 */
public record StorageHost(
    Executor protocolLoop,
    Executor journalWriter,
    Runnable onJournalBusy,
    Consumer<BooleanSupplier> awaitLateJournal,
    Executor background,
    Executor readers,
    Delay delay,
    LongConsumer sleep,
    RandomGenerator random,
    Consumer<Throwable> fatal,
    Scale scale) {
  /** Longer than a sync takes on a disk that has nothing else to do. */
  public static final long LATE_SYNC_MS = 10;

  /** A host whose threads never wait for each other. */
  public StorageHost(
      Executor protocolLoop,
      Executor journalWriter,
      Executor background,
      Executor readers,
      Delay delay,
      LongConsumer sleep,
      RandomGenerator random,
      Consumer<Throwable> fatal) {
    this(
        protocolLoop,
        journalWriter,
        () -> {},
        _ -> {},
        background,
        readers,
        delay,
        sleep,
        random,
        fatal,
        Scale.FULL);
  }

  /** Runs an action later, on any thread. */
  public interface Delay {
    void after(long delayMs, Runnable action);
  }
}
