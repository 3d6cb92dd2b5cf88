package dev.baton.storage;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.host.Workers;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the disk's room after each of the store's writes, so that no rate of writing outruns it,
 * and by the clock, for what others do to the disk.
 */
final class SpaceWatch {
  private static final long INTERVAL_MS = 500;

  private final Disk disk;
  private final Workers workers;
  private final LongSupplier unwrittenBytes;
  private final Consumer<DiskSpace> listener;
  private @Nullable DiskSpace latest;
  private boolean measuring;

  SpaceWatch(
      Disk disk, Workers workers, LongSupplier unwrittenBytes, Consumer<DiskSpace> listener) {
    this.disk = disk;
    this.workers = workers;
    this.unwrittenBytes = unwrittenBytes;
    this.listener = listener;
  }

  void start() throws IOException {
    measured(disk.space());
    workers.onLoopAfter(INTERVAL_MS, this::tick);
  }

  void measure() {
    if (!measuring) {
      measuring = true;
      workers.inBackground(
          () -> {
            DiskSpace space = disk.space();
            workers.onLoop(() -> measured(space));
          });
    }
  }

  private void tick() {
    measure();
    workers.onLoopAfter(INTERVAL_MS, this::tick);
  }

  private void measured(DiskSpace raw) {
    measuring = false;
    long freeBytes = Math.max(0, raw.freeBytes() - unwrittenBytes.getAsLong());
    var space = new DiskSpace(freeBytes, raw.totalBytes());
    if (!space.equals(latest)) {
      latest = space;
      listener.accept(space);
    }
  }
}
