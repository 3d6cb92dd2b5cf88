package dev.baton.storage.journal;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.Invariants;
import dev.baton.core.port.Journal;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.Backlog;
import dev.baton.storage.host.JournalCopies;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StoreState;
import dev.baton.storage.host.Workers;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The journal as the protocol loop sees it. Records go to the writer once a turn of the loop, and
 * those that nobody waits for linger, so that they can share a later sync.
 */
public final class FileJournal implements Journal, Closeable {
  public static final int MAX_RECORD_BYTES = 512 << 20;
  private static final int LINGER_BYTES = 256 << 10;
  private static final int LINGER_MS = 100;

  /** Frequent checkpoints do not lower the limit, as each takes a while however little it frees. */
  private static final int MIN_FILES_IN_LIMIT = 8;

  /** Takes replayed records. */
  public interface Reader {
    void accept(JournalRecord record) throws IOException;
  }

  private final JournalFolder folder;
  private final Backlog ownBacklog = new OwnBacklog();
  private final Workers workers;
  private final StoreState store;
  private final long minLimitBytes;
  private final JournalChecks checks;
  private final CheckpointFile checkpointFile;
  private final LargeEntries largeEntries;
  private final int largeBytes;
  private final ProtoWriter.CopyListener onLargeCopy = this::noteLarge;

  /** Of the checkpoint that is under way. */
  private final List<CheckpointFile.Part> checkpointParts = new ArrayList<>();

  /** Where the part that is being appended begins, or -1 outside a checkpoint's appends. */
  private long partFrom = -1;

  /** How much of what lingers is of checkpoints. */
  private int lingeringPartBytes;

  // The actions that wait, and for each twice its position, plus one if it may be held back.
  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private final LongArrayQueue awaited = new LongArrayQueue();

  /** Actions whose records are durable, and that wait for the backlog to fall. */
  private final Queue<Runnable> held = new ArrayDeque<>();

  private @Nullable JournalWriter writer;

  /** The records since the submitted position, as a frame's body has them. */
  private ProtoWriter lingering = new ProtoWriter(0);

  private int lingeringRecords;

  // startPosition <= durablePosition <= submittedPosition <= position
  private long startPosition;
  private long durablePosition;
  private long submittedPosition;
  private long position;
  private long awaitedPosition;
  private boolean turnScheduled;
  private boolean lingerScheduled;
  private long askedCheckpointBytes = Long.MAX_VALUE / 16;

  /** It falls only with a discard, since the journal may already be that long. */
  private long storeCheckpointBytes;

  /** How far past its usual limit the disk's free space lets the journal grow. */
  private long extraBytes;

  private Runnable onCheckpointDue = () -> {};

  /**
   * @param store call {@link #resume} when its backlog may have fallen
   */
  public FileJournal(
      Disk folder,
      Disk storeFolder,
      long diskId,
      StorageSettings settings,
      Workers workers,
      StoreState store) {
    this.folder = new JournalFolder(folder, diskId, settings.journalFileBytes());
    checkpointFile = new CheckpointFile(storeFolder, this.folder, diskId);
    this.workers = workers;
    largeEntries = new LargeEntries(this.folder, this::whenDurable);
    largeBytes = settings.references().batchBytes();
    lingering.watchCopies(largeBytes, onLargeCopy);
    this.store = store;
    checks =
        new JournalChecks(this.folder, workers, () -> durablePosition, this::leaveFilesThrough);
    minLimitBytes = (long) MIN_FILES_IN_LIMIT * settings.journalFileBytes();
  }

  /** Makes an empty journal in an empty folder. */
  public static void create(Disk folder, long diskId, StorageSettings settings) throws IOException {
    new JournalFolder(folder, diskId, settings.journalFileBytes())
        .prepareNext(/* withZeros= */ true);
  }

  /**
   * Gives the records, each durable by then, and readies the journal for appends.
   *
   * @param mayBeOutOfStep whether to check that the store and the journal are of one time
   * @throws DamagedFileException if durable records are lost
   */
  public void replay(Reader reader, boolean mayBeOutOfStep) throws IOException {
    Invariants.check(writer == null, "the journal is replayed once");
    Replay.Tail tail = new Replay(folder, reader).run();
    startPosition = folder.manifest().startPosition();
    if (mayBeOutOfStep) {
      checkpointFile.requireBetween(startPosition, tail.position());
    }
    checkpointFile.ensure(startPosition);
    position = tail.position();
    submittedPosition = position;
    durablePosition = position;
    writer = new JournalWriter(folder, tail, workers, this::becameDurable);
  }

  @Override
  public void append(Consumer<ProtoWriter> record) {
    Invariants.check(writer != null, "the journal is replayed before any append");
    int bytes = Frame.addRecord(lingering, record);
    Invariants.check(bytes <= MAX_RECORD_BYTES, "a journal record is at most 512 MiB");
    position += bytes;
    lingeringRecords++;
    if (position - submittedPosition >= Math.min(LINGER_BYTES, folder.maxFrameBytes() / 2)) {
      submit();
    } else if (!lingerScheduled) {
      lingerScheduled = true;
      workers.onLoopAfter(LINGER_MS, this::endLinger);
    }
  }

  @Override
  public void appendCheckpoint(Runnable appends) {
    partFrom = position;
    appends.run();
    endPart();
    partFrom = -1;
  }

  @Override
  public void whenDurable(Runnable action) {
    await(action, false);
  }

  @Override
  public void whenDurableAndCaughtUp(Runnable action) {
    await(action, true);
  }

  @Override
  public long oldestRead() {
    return workers.oldestRead();
  }

  @Override
  public double backlog() {
    return Math.max(ownBacklog.share(), store.backlog().share());
  }

  private void await(Runnable action, boolean mayBeHeld) {
    waiters.add(action);
    awaited.addLong(2 * position + (mayBeHeld ? 1 : 0));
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
  public long durablePosition() {
    return durablePosition;
  }

  @Override
  public long startPosition() {
    return startPosition;
  }

  @Override
  public void discardBefore(long newStart, Runnable done) {
    Invariants.check(newStart <= position, "only appended records are discarded", newStart);
    long extraKeptBytes = extraBytes;
    var parts = new ArrayList<CheckpointFile.Part>();
    boolean movesStart = newStart > startPosition;
    if (movesStart) {
      checkpointParts.stream().filter(it -> it.from() >= newStart).forEach(parts::add);
      checkpointParts.clear();
    }
    Workers.Task task =
        () -> {
          if (!parts.isEmpty()) {
            checkpointFile.replace(parts);
          } else if (movesStart) {
            checkpointFile.ensure(newStart);
          }
          folder.discardBefore(newStart, extraKeptBytes);
          workers.onLoop(() -> discarded(newStart, done));
        };
    whenDurable(() -> workers.inBackground(task));
  }

  @Override
  public void whenLongerThan(long bytes, Runnable action) {
    askedCheckpointBytes = bytes;
    onCheckpointDue = action;
    scheduleTurn();
  }

  @Override
  public boolean isOverrun() {
    return ownBacklog.isOverrun() || store.backlog().isOverrun();
  }

  @Override
  public void check(Runnable done) {
    checks.request(done);
  }

  /**
   * The usual limit fits into a full disk's reserve, and so slows producers unless each checkpoint
   * ends well before the next is due. With free space, checkpoints may follow each other with no
   * pause, and the store is used to its full speed. See journal/store-back-pressure.md.
   */
  public void onDiskSpace(DiskSpace space) {
    extraBytes = Math.clamp((space.freeBytes() - 2 * space.reserveBytes()) / 4, 0, minLimitBytes);
  }

  public JournalCopies copies() {
    return largeEntries;
  }

  /** Runs the actions that were held back. */
  public void resume() {
    if (!held.isEmpty()) {
      scheduleTurn();
    }
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private void noteLarge(byte[] source, int offset, int length, int at) {
    largeEntries.note(source, offset, length, submittedPosition + at);
  }

  private long checkpointBytes() {
    storeCheckpointBytes = Math.max(storeCheckpointBytes, store.bytesWorthAFlush());
    return Math.max(askedCheckpointBytes, storeCheckpointBytes);
  }

  /**
   * A checkpoint flushes the store. Just after one of the store's own writes, that would give each
   * partition so little that it is written twice. So where the disk has room, the checkpoint waits
   * to take the place of the next write. It waits as long again while the store keeps the journal's
   * files: the flush is then short, and the checkpoint is long with uncommitted batches.
   */
  private boolean isCheckpointDue() {
    long intervalBytes = checkpointBytes();
    long slackBytes = Math.min(intervalBytes / 2, extraBytes / 4);
    long overdueBytes =
        position - startPosition - intervalBytes - (folder.lastWasKept() ? slackBytes : 0);
    return overdueBytes > 0 && (overdueBytes > slackBytes || !store.isRefilling());
  }

  private final class OwnBacklog implements Backlog {
    @Override
    public long bytes() {
      return position - startPosition;
    }

    @Override
    public long usualBytes() {
      return limitBytes() * 5 / 8;
    }

    @Override
    public long limitBytes() {
      return Math.max(2 * checkpointBytes(), minLimitBytes) + extraBytes;
    }

    @Override
    public long overrunBytes() {
      return limitBytes() * 9 / 8;
    }
  }

  private void leaveFilesThrough(long number) {
    Objects.requireNonNull(writer).leaveFilesThrough(number);
    onCheckpointDue.run();
  }

  private boolean isHoldingBack() {
    return ownBacklog.isOverLimit() || store.backlog().isOverLimit();
  }

  private void discarded(long newStart, Runnable done) {
    if (newStart > startPosition) {
      startPosition = newStart;
      storeCheckpointBytes = 0;
    }
    done.run();
    resume();
  }

  private void scheduleTurn() {
    if (!turnScheduled) {
      turnScheduled = true;
      workers.onLoop(this::turn);
    }
  }

  private void turn() {
    turnScheduled = false;
    if (awaitedPosition > submittedPosition) {
      submit();
    }
    runWaiters();
  }

  private void endLinger() {
    lingerScheduled = false;
    submit();
  }

  /** A part ends before each submission, so that it lies in one frame. */
  private void endPart() {
    if (partFrom >= 0 && partFrom < position) {
      int bytes = (int) (position - partFrom);
      int checksum =
          Checksums.of(ByteBuffer.wrap(lingering.array(), lingering.size() - bytes, bytes).slice());
      checkpointParts.add(new CheckpointFile.Part(partFrom, bytes, checksum));
      folder.places().want(partFrom);
      lingeringPartBytes += bytes;
      partFrom = position;
    }
  }

  private void submit() {
    if (position > submittedPosition) {
      endPart();
      folder.written().add(Kind.CHECKPOINTS, lingeringPartBytes);
      folder.written().add(Kind.JOURNAL, lingering.size() - lingeringPartBytes);
      lingeringPartBytes = 0;
      lingering = Objects.requireNonNull(writer).exchange(lingering, lingeringRecords);
      lingering.watchCopies(largeBytes, onLargeCopy);
      lingeringRecords = 0;
      submittedPosition = position;
    }
  }

  private void becameDurable(long upTo) {
    durablePosition = Math.max(durablePosition, upTo);
    runWaiters();
  }

  /** Leaves actions that are added meanwhile to a later turn, so that none can starve the loop. */
  private void runWaiters() {
    if (isCheckpointDue()) {
      onCheckpointDue.run();
    }
    int left = waiters.size();
    boolean holding = isHoldingBack();
    while (!held.isEmpty() && !holding) {
      held.remove().run();
      holding = isHoldingBack();
    }
    for (; left > 0 && awaited.peekLong() / 2 <= durablePosition; left--) {
      boolean mayBeHeld = awaited.removeLong() % 2 == 1;
      if (mayBeHeld && holding) {
        held.add(waiters.remove());
      } else {
        waiters.remove().run();
      }
    }
  }
}
