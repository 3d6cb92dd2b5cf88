package dev.baton.storage.segments;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.host.Workers;
import java.io.IOException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Lets a thread that syncs segments learn of the errors that writing threads were given.
 *
 * <p>Once Linux has reported a failed write to one descriptor, an fsync by a descriptor that is
 * opened later succeeds. Trusting that fsync would free the tail file or the journal that has the
 * only good copy.
 */
final class Writebacks {
  private final Disk folder;
  private final ReadWriteLock calls = new ReentrantReadWriteLock();
  private volatile @Nullable IOException failure;

  Writebacks(Disk folder) {
    this.folder = folder;
  }

  Writeback start() {
    Writeback writeback = folder.startWriteback();
    return new Writeback() {
      @Override
      public void add(String name, long from, long to) throws IOException {
        watch(() -> writeback.add(name, from, to));
      }

      @Override
      public void close() throws IOException {
        watch(writeback::close);
      }
    };
  }

  /** Waits for the calls that are under way, as one may be about to return an error. */
  void requireNoFailure() throws IOException {
    calls.writeLock().lock();
    try {
      IOException failed = failure;
      if (failed != null) {
        throw failed;
      }
    } finally {
      calls.writeLock().unlock();
    }
  }

  private void watch(Workers.Task call) throws IOException {
    calls.readLock().lock();
    try {
      call.run();
    } catch (IOException failed) {
      failure = failed;
      throw failed;
    } finally {
      calls.readLock().unlock();
    }
  }
}
