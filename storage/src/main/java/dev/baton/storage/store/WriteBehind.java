package dev.baton.storage.store;

import dev.baton.core.model.Invariants;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import dev.baton.storage.run.DamagedRecordsException;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.RecordFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings the files up to date with the buffer, one pass at a time. A pass applies removals, then
 * writes if a quarter of the budget is waiting, then syncs if a flush is due. All fields belong to
 * the protocol loop.
 */
final class WriteBehind {
  private record Removal(PartitionId partition, long from, long to) {}

  private record Pass(List<Removal> removals, List<Range<Stretch>> parts, boolean sync) {}

  private final RecordFiles files;
  private final Buffer buffer;
  private final StorageSettings settings;
  private final Workers workers;
  private final Consumer<DamagedRecordsException> onDamage;
  private Runnable onRoom = () -> {};
  private List<Removal> removals = new ArrayList<>();
  private List<Runnable> waitingFlushes = new ArrayList<>();
  private List<Runnable> runningFlushes = new ArrayList<>();
  private boolean started;
  private boolean passing;
  private boolean syncing;
  private boolean inFlushGap;

  /** True at first, because what a killed process wrote may still be in the page cache alone. */
  private boolean addedSinceSync = true;

  private boolean tidying;
  private boolean changedSinceTidy = true;

  WriteBehind(
      RecordFiles files,
      Buffer buffer,
      StorageSettings settings,
      Workers workers,
      Consumer<DamagedRecordsException> onDamage) {
    this.files = files;
    this.buffer = buffer;
    this.settings = settings;
    this.workers = workers;
    this.onDamage = onDamage;
  }

  void start(Runnable onRoom) {
    this.onRoom = onRoom;
    started = true;
    passIfDue();
    tidyIfDue();
  }

  /** Writes on the calling thread, for a replay, during which the protocol loop takes no turns. */
  void spillIfFull() throws IOException {
    Invariants.check(!started, "only a replay writes on the protocol loop");
    if (isWriteDue()) {
      run(nextPass(false));
      buffer.finishWriting();
    }
  }

  void added() {
    addedSinceSync = true;
    if (isWriteDue()) {
      passIfDue();
    }
  }

  void removed(PartitionId partition, long from, long to) {
    removals.add(new Removal(partition, from, to));
    passIfDue();
  }

  void flush(Runnable done) {
    if (addedSinceSync) {
      waitingFlushes.add(done);
      passIfDue();
    } else if (syncing) {
      runningFlushes.add(done);
    } else {
      workers.onLoop(done);
    }
  }

  private boolean isWriteDue() {
    return buffer.openBytes() > settings.unwrittenBytes() / 4;
  }

  private void passIfDue() {
    boolean flushDue = !waitingFlushes.isEmpty() && !inFlushGap;
    if (!started || passing || !(flushDue || isWriteDue() || !removals.isEmpty())) {
      return;
    }
    passing = true;
    if (flushDue) {
      syncing = true;
      addedSinceSync = false;
      runningFlushes = waitingFlushes;
      waitingFlushes = new ArrayList<>();
    }
    Pass pass = nextPass(flushDue);
    workers.inBackground(
        () -> {
          run(pass);
          workers.onLoop(this::passed);
        });
  }

  private Pass nextPass(boolean sync) {
    var pass = new Pass(removals, sync || isWriteDue() ? buffer.startWriting() : List.of(), sync);
    removals = new ArrayList<>();
    return pass;
  }

  private void run(Pass pass) throws IOException {
    pass.removals().forEach(it -> files.remove(it.partition(), it.from(), it.to()));
    if (!pass.parts().isEmpty()) {
      files.write(Buffer.sorted(pass.parts()));
    }
    if (pass.sync()) {
      files.sync();
    }
  }

  private void passed() {
    List<Runnable> flushed = runningFlushes;
    runningFlushes = new ArrayList<>();
    if (syncing) {
      inFlushGap = true;
      workers.onLoopAfter(settings.flushGapMs(), this::endFlushGap);
    }
    syncing = false;
    passing = false;
    changedSinceTidy = true;
    buffer.finishWriting();
    passIfDue();
    tidyIfDue();
    onRoom.run();
    flushed.forEach(Runnable::run);
  }

  private void endFlushGap() {
    inFlushGap = false;
    passIfDue();
  }

  private void tidyIfDue() {
    if (tidying || !changedSinceTidy) {
      return;
    }
    tidying = true;
    changedSinceTidy = false;
    workers.inBackground(
        () -> {
          try {
            boolean more = files.tidy(workers::isStopped);
            workers.onLoop(() -> tidied(more));
          } catch (DamagedRecordsException damage) {
            workers.onLoop(() -> tidyFoundDamage(damage));
          }
        });
  }

  private void tidied(boolean more) {
    tidying = false;
    changedSinceTidy |= more;
    tidyIfDue();
  }

  /** Tidying goes on after the pass that removes the damaged records. */
  private void tidyFoundDamage(DamagedRecordsException damage) {
    tidying = false;
    onDamage.accept(damage);
  }
}
