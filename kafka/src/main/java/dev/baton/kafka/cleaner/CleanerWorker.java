package dev.baton.kafka.cleaner;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Cleaner;
import dev.baton.core.port.Cleaner.Rewritten;
import dev.baton.core.port.Cleaner.Tally;
import dev.baton.core.proto.Batch;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/** Takes the core's calls to another thread, and their results back. */
public final class CleanerWorker implements Cleaner {
  private interface Work<T> {
    T with(BatchCleaner cleaner) throws IOException;
  }

  private final Executor worker;
  private final Executor protocolLoop;

  /** The worker must be one thread. */
  public CleanerWorker(Executor worker, Executor protocolLoop) {
    this.worker = worker;
    this.protocolLoop = protocolLoop;
  }

  @Override
  public KeyMap open(Consumer<String> failed) {
    return new Calls(failed);
  }

  @Override
  public long endOffsetOf(ByteString rewritten) {
    return MemoryRecords.readableRecords(rewritten.asReadOnlyByteBuffer().slice())
        .firstBatch()
        .nextOffset();
  }

  private final class Calls implements KeyMap {
    private final Consumer<String> failed;

    /** Belongs to the worker. */
    private @Nullable BatchCleaner cleaner;

    private volatile boolean closed;

    Calls(Consumer<String> failed) {
      this.failed = failed;
    }

    @Override
    public void note(List<Batch> batches, IntConsumer done) {
      submit(batches, it -> it.note(batches), done::accept);
    }

    @Override
    public void tally(List<Batch> batches, long tombstonesBefore, Consumer<Tally> done) {
      submit(batches, it -> it.tally(batches, tombstonesBefore), done);
    }

    @Override
    public void rewrite(List<Batch> batches, long tombstonesBefore, Consumer<Rewritten> done) {
      submit(batches, it -> it.rewrite(batches, tombstonesBefore), done);
    }

    @Override
    public void slice(List<Batch> batches, long from, long to, Consumer<Rewritten> done) {
      submit(batches, it -> it.slice(batches, from, to), done);
    }

    @Override
    public void close() {
      closed = true;
      worker.execute(
          () -> {
            if (cleaner != null) {
              cleaner.close();
              cleaner = null;
            }
          });
    }

    private <T> void submit(List<Batch> batches, Work<T> work, Consumer<T> done) {
      unlessClosed(
          worker,
          () -> {
            try {
              T result = work.with(cleaner());
              unlessClosed(protocolLoop, () -> done.accept(result));
            } catch (IOException | RuntimeException | SnappyError e) {
              String cause =
                  "a batch at or after offset %d cannot be compacted: %s"
                      .formatted(batches.getFirst().getBaseOffset(), e);
              unlessClosed(protocolLoop, () -> failed.accept(cause));
            }
          });
    }

    private void unlessClosed(Executor thread, Runnable action) {
      try {
        thread.execute(
            () -> {
              if (!closed) {
                action.run();
              }
            });
      } catch (RejectedExecutionException _) {
        // The node is stopping.
      }
    }

    private BatchCleaner cleaner() {
      if (cleaner == null) {
        var random = new SecureRandom();
        cleaner = new BatchCleaner(new KeyHash(random.nextLong(), random.nextLong()));
      }
      return cleaner;
    }
  }
}
