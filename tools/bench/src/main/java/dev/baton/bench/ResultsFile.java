package dev.baton.bench;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.baton.bench.report.Results;
import dev.baton.bench.run.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run's latest results in a file, so that a host that is killed or given up in mid-run
 * still leaves them. The file is always whole. Without a file, this does nothing.
 */
final class ResultsFile implements AutoCloseable {
  private static final Duration REFRESH_EVERY = Duration.ofSeconds(10);

  private final @Nullable Path file;
  private final Semaphore wanted = new Semaphore(0);
  private volatile boolean closed;

  ResultsFile(@Nullable Path file, Supplier<Optional<Results>> snapshots, Consumer<String> log) {
    this.file = file;
    if (file != null) {
      Thread.ofPlatform().daemon().name("bench-results").start(() -> keepFresh(snapshots, log));
    }
  }

  /** Takes the next snapshot now. */
  void refresh() {
    wanted.release();
  }

  /** Writes the final results, which no snapshot replaces. */
  synchronized void finish(Results results) throws IOException {
    write(results);
    close();
  }

  @Override
  public synchronized void close() {
    closed = true;
    refresh();
  }

  private void keepFresh(Supplier<Optional<Results>> snapshots, Consumer<String> log) {
    while (!closed) {
      try {
        Optional<Results> soFar = snapshots.get();
        if (soFar.isPresent()) {
          write(soFar.get());
        }
      } catch (IOException e) {
        log.accept("cannot write the results so far to " + file + ": " + e);
      }
      try {
        var _ = wanted.tryAcquire(REFRESH_EVERY.toMillis(), TimeUnit.MILLISECONDS);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private synchronized void write(Results results) throws IOException {
    if (file != null && !closed) {
      Path draft = file.resolveSibling(file.getFileName() + ".draft");
      Worker.JSON.writeValue(draft.toFile(), results);
      Files.move(draft, file, ATOMIC_MOVE);
    }
  }
}
