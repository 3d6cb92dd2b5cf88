package dev.baton.sim.hardware;

import dev.baton.sim.world.Drive;
import dev.baton.sim.world.Timeline;
import dev.baton.storage.host.StorageHost;
import dev.baton.storage.host.StorageSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's threads for the journal and the store, in the server's numbers. A task runs at
 * once, which shows what it writes, and is then played back. So other threads hear from it only
 * once the disk has taken all that it wrote before. Reads come from the page cache.
 */
final class StorageThreads {
  private static final int BACKGROUND_THREADS = StorageSettings.MAX_PACK_WRITERS + 4;
  private static final int READER_THREADS = 4;
  private static final long BUSY_SYNC_PERIOD_MICROS = 2_000;
  private static final long SYNC_MICROS = 200;

  /**
   * A journal's write has a header, a sector to repeat and an end mark, however many records share
   * it. Those are not scaled, and take two pages on a real disk.
   */
  private static final int SIMULATED_FRAME_BYTES = 112;

  private static final int REAL_FRAME_BYTES = 8 << 10;

  /** A long write pays for its CPU and its disk in turns of this size. */
  private static final long SLICE_BYTES = 1 << 20;

  private interface Step extends Consumer<Runnable> {}

  private final Timeline timeline;
  private final NodeProcess process;
  private final Drive drive;
  private final Intake intake;
  private final Pool journal = new Pool(1);

  /** Of the task that is running. */
  private @Nullable Queue<Step> steps;

  private boolean inJournal;
  private long frameBytesLeft;
  private long countedBytes;
  private boolean journalIsBusy;
  private long syncStartMicros = Long.MAX_VALUE;
  private final List<Runnable> awaitingSync = new ArrayList<>();

  StorageThreads(Timeline timeline, NodeProcess process, Drive drive, Intake intake) {
    this.timeline = timeline;
    this.process = process;
    this.drive = drive;
    this.intake = intake;
    drive.contents().neverLosePower();
  }

  StorageHost replacing(StorageHost untimed) {
    var background = new Pool(BACKGROUND_THREADS);
    var readers = new Pool(READER_THREADS);
    return new StorageHost(
        inTurn(untimed.protocolLoop()),
        inTurn(journal),
        () -> journalIsBusy = true,
        mayWait -> addStep(next -> awaitLateJournal(mayWait, next)),
        inTurn(background),
        inTurn(readers),
        untimed.delay(),
        ms -> addStep(next -> timeline.afterMs(ms, next)),
        untimed.random(),
        untimed.fatal(),
        process.scale());
  }

  private void awaitLateJournal(BooleanSupplier mayWait, Runnable next) {
    if (timeline.nowMicros() - syncStartMicros > StorageHost.LATE_SYNC_MS * 1_000
        && mayWait.getAsBoolean()) {
      awaitingSync.add(next);
    } else {
      timeline.afterMicros(0, next);
    }
  }

  private Executor inTurn(Executor executor) {
    return task -> {
      if (steps == null) {
        executor.execute(task);
      } else {
        addStep(
            next -> {
              executor.execute(task);
              next.run();
            });
      }
    };
  }

  private void addStep(Step step) {
    Queue<Step> own = steps;
    if (own != null) {
      addWrites(own);
      own.add(step);
    }
  }

  private void addWrites(Queue<Step> own) {
    long bytes = drive.contents().writtenBytes() - countedBytes;
    countedBytes += bytes;
    if (bytes == 0) {
      return;
    }
    long frameBytes = Math.min(bytes, frameBytesLeft);
    frameBytesLeft -= frameBytes;
    long realBytes =
        (bytes - frameBytes) * process.scale().traffic() + (frameBytes > 0 ? REAL_FRAME_BYTES : 0);
    boolean isJournal = inJournal;
    Amounts purposes = inJournal ? intake.ofJournal() : intake.ofStore();
    for (long left = realBytes; left > 0; left -= SLICE_BYTES) {
      long slice = Math.min(left, SLICE_BYTES);
      own.add(next -> process.write(slice, isJournal, purposes, next));
    }
    if (inJournal) {
      own.add(next -> timeline.afterMicros(SYNC_MICROS, next));
    }
  }

  private final class Pool implements Executor {
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int idleThreads;

    Pool(int threads) {
      idleThreads = threads;
    }

    @Override
    public void execute(Runnable task) {
      waiting.add(task);
      if (idleThreads > 0) {
        idleThreads--;
        timeline.afterMicros(0, this::takeTask);
      }
    }

    private void takeTask() {
      if (waiting.isEmpty() || !process.isAlive()) {
        idleThreads++;
        return;
      }
      var own = new ArrayDeque<Step>();
      steps = own;
      inJournal = this == journal;
      frameBytesLeft = inJournal ? SIMULATED_FRAME_BYTES : 0;
      countedBytes = drive.contents().writtenBytes();
      waiting.remove().run();
      addWrites(own);
      steps = null;
      if (inJournal) {
        syncStartMicros = timeline.nowMicros();
        own.add(endOfSync(timeline.nowMicros(), journalIsBusy));
        journalIsBusy = false;
      }
      play(own);
    }

    private Step endOfSync(long startMicros, boolean rests) {
      return next -> {
        syncStartMicros = Long.MAX_VALUE;
        awaitingSync.forEach(it -> timeline.afterMicros(0, it));
        awaitingSync.clear();
        long restMicros = startMicros + BUSY_SYNC_PERIOD_MICROS - timeline.nowMicros();
        timeline.afterMicros(rests ? Math.max(0, restMicros) : 0, next);
      };
    }

    private void play(Queue<Step> own) {
      if (own.isEmpty()) {
        timeline.afterMicros(0, this::takeTask);
      } else if (process.isAlive()) {
        own.remove().accept(() -> play(own));
      }
    }
  }
}
