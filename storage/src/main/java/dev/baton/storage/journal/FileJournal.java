package dev.baton.storage.journal;

import dev.baton.core.model.Invariants;
import dev.baton.core.port.Journal;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.Workers;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The journal as the protocol loop sees it. Records go to the writer once a turn of the loop, and
 * those that nobody waits for linger, so that they can share a later sync.
 */
public final class FileJournal implements Journal, Closeable {
  public static final int MAX_RECORD_BYTES = 512 << 20;
  private static final int LINGER_BYTES = 256 << 10;
  private static final int LINGER_MS = 100;

  /** Takes replayed records. */
  public interface Reader {
    void accept(JournalRecord record) throws IOException;
  }

  private record Waiter(long position, Runnable action) {}

  private final JournalFolder folder;
  private final Workers workers;
  private final BooleanSupplier holdBack;
  private final List<JournalRecord> lingering = new ArrayList<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable JournalWriter writer;

  // startPosition <= durablePosition <= submittedPosition <= position
  private long startPosition;
  private long durablePosition;
  private long submittedPosition;
  private long position;
  private long awaitedPosition;
  private boolean turnScheduled;
  private boolean lingerScheduled;

  /**
   * @param holdBack while it is true no waiting action runs; call {@link #resume} when it turns
   *     false
   */
  public FileJournal(
      Disk folder,
      long diskId,
      StorageSettings settings,
      Workers workers,
      BooleanSupplier holdBack) {
    this.folder = new JournalFolder(folder, diskId, settings.journalFileBytes());
    this.workers = workers;
    this.holdBack = holdBack;
  }

  /** Makes an empty journal in an empty folder. */
  public static void create(Disk folder, long diskId, StorageSettings settings) throws IOException {
    new JournalFolder(folder, diskId, settings.journalFileBytes()).prepareNext();
  }

  /**
   * Gives the records, each durable by then, and readies the journal for appends.
   *
   * @throws DamagedFileException if durable records are lost
   */
  public void replay(Reader reader) throws IOException {
    Invariants.check(writer == null, "the journal is replayed once");
    Replay.Tail tail = new Replay(folder, reader).run();
    startPosition = folder.manifest().startPosition();
    position = tail.position();
    submittedPosition = position;
    durablePosition = position;
    writer = new JournalWriter(folder, tail, workers, this::becameDurable);
  }

  @Override
  public void append(JournalRecord record) {
    Invariants.check(writer != null, "the journal is replayed before any append");
    Invariants.check(
        record.getSerializedSize() <= MAX_RECORD_BYTES, "a journal record is at most 512 MiB");
    lingering.add(record);
    position += Frame.bytesOf(record);
    if (position - submittedPosition >= LINGER_BYTES) {
      scheduleTurn();
    } else if (!lingerScheduled) {
      lingerScheduled = true;
      workers.onLoopAfter(LINGER_MS, this::endLinger);
    }
  }

  @Override
  public void whenDurable(Runnable action) {
    waiters.add(new Waiter(position, action));
    awaitedPosition = position;
    if (position > submittedPosition || position == durablePosition) {
      scheduleTurn();
    }
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public long startPosition() {
    return startPosition;
  }

  /** Takes effect once all records appended so far, which replace the discarded, are durable. */
  @Override
  public void discardBefore(long newStart) {
    Invariants.check(newStart <= position, "only appended records are discarded", newStart);
    whenDurable(
        () ->
            workers.inBackground(
                () -> {
                  folder.discardBefore(newStart);
                  workers.onLoop(() -> startPosition = Math.max(startPosition, newStart));
                }));
  }

  /** Runs the actions that were held back. */
  public void resume() {
    if (!waiters.isEmpty()) {
      scheduleTurn();
    }
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private void scheduleTurn() {
    if (!turnScheduled) {
      turnScheduled = true;
      workers.onLoop(this::turn);
    }
  }

  private void turn() {
    turnScheduled = false;
    if (awaitedPosition > submittedPosition || position - submittedPosition >= LINGER_BYTES) {
      submit();
    }
    runWaiters();
  }

  private void endLinger() {
    lingerScheduled = false;
    submit();
  }

  private void submit() {
    if (!lingering.isEmpty()) {
      Objects.requireNonNull(writer).submit(lingering);
      lingering.clear();
      submittedPosition = position;
    }
  }

  private void becameDurable(long upTo) {
    durablePosition = Math.max(durablePosition, upTo);
    runWaiters();
  }

  /** Leaves actions that are added meanwhile to a later turn, so that none can starve the loop. */
  private void runWaiters() {
    for (int left = waiters.size(); left > 0; left--) {
      if (waiters.element().position() > durablePosition || holdBack.getAsBoolean()) {
        return;
      }
      waiters.remove().action().run();
    }
  }
}
