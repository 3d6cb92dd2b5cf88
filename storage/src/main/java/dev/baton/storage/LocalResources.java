package dev.baton.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.Scale;
import dev.baton.storage.host.StorageHost;
import dev.baton.storage.host.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What storage holds in a real process: the locks on its folders, and its threads. */
final class LocalResources implements Closeable {
  private static final int CLOSE_TIMEOUT_SECONDS = 5;

  /**
   * A sync costs about 100 µs of CPU whatever it holds, and waking the writer costs the protocol
   * loop a quarter of that. A writer that keeps a beat needs no waking. See
   * journal/a-cheaper-batch.md.
   */
  private static final long BUSY_SYNC_PERIOD_NANOS = MILLISECONDS.toNanos(2);

  private final List<FileChannel> locks = new ArrayList<>();
  private final ExecutorService journalWriter = pool("journal", 1);

  /**
   * For the store's writes, and one each for its syncs and merges, the next journal file and a
   * discard.
   */
  private final ExecutorService background = pool("storage", StorageSettings.MAX_PACK_WRITERS + 4);

  private final ExecutorService readers = pool("reader", 4);

  private volatile LongConsumer journalSyncNanos = _ -> {};

  /** The writer holds it in each sync. It is fair, so that a waiter waits for only one. */
  private final ReentrantLock syncing = new ReentrantLock(true);

  private volatile long syncStartNanos;

  /** Belongs to the journal's writer. */
  private boolean journalIsBusy;

  private LocalResources() {}

  static LocalResources acquire(List<Path> folders) throws IOException {
    var resources = new LocalResources();
    try {
      for (Path folder : folders) {
        resources.locks.add(FileChannel.open(folder.resolve("lock"), CREATE, WRITE));
        if (!tryLock(resources.locks.getLast())) {
          throw new IOException(folder + " is in use by another running node");
        }
      }
      return resources;
    } catch (IOException refused) {
      resources.close();
      throw refused;
    }
  }

  StorageHost host(Executor protocolLoop, Consumer<Throwable> fatal) {
    StorageHost.Delay delay =
        (delayMs, action) ->
            CompletableFuture.delayedExecutor(delayMs, MILLISECONDS, Runnable::run).execute(action);
    return new StorageHost(
        protocolLoop,
        this::writeJournal,
        () -> journalIsBusy = true,
        this::awaitLateJournal,
        background,
        readers,
        delay,
        ms -> LockSupport.parkNanos(MILLISECONDS.toNanos(ms)),
        new SecureRandom(),
        fatal,
        Scale.FULL);
  }

  void onJournalSync(LongConsumer nanos) {
    journalSyncNanos = nanos;
  }

  /** Threads are never interrupted, since that would close the file that they are using. */
  @Override
  public void close() throws IOException {
    var pools = List.of(journalWriter, background, readers);
    pools.forEach(ExecutorService::shutdown);
    try {
      for (ExecutorService pool : pools) {
        if (!pool.awaitTermination(CLOSE_TIMEOUT_SECONDS, SECONDS)) {
          throw new IOException("the disk is still busy, so its folder stays locked");
        }
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted, so the folder stays locked", interrupted);
    }
    for (FileChannel lock : locks) {
      lock.close();
    }
  }

  /** Each of the writer's tasks is one write and its sync. */
  private void writeJournal(Runnable task) {
    journalWriter.execute(
        () -> {
          long startNanos = System.nanoTime();
          syncStartNanos = startNanos;
          syncing.lock();
          try {
            task.run();
          } finally {
            syncing.unlock();
          }
          long endNanos = System.nanoTime();
          journalSyncNanos.accept(endNanos - startNanos);
          if (journalIsBusy) {
            journalIsBusy = false;
            LockSupport.parkNanos(startNanos + BUSY_SYNC_PERIOD_NANOS - System.nanoTime());
          }
        });
  }

  @SuppressWarnings("LockNotBeforeTry") // It only waits for the lock.
  private void awaitLateJournal(BooleanSupplier mayWait) {
    if (System.nanoTime() - syncStartNanos > MILLISECONDS.toNanos(StorageHost.LATE_SYNC_MS)
        && mayWait.getAsBoolean()) {
      syncing.lock();
      syncing.unlock();
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  private static ExecutorService pool(String name, int threads) {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().name("baton-" + name + "-", 0).daemon().factory());
  }
}
