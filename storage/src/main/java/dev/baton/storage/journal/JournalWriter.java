package dev.baton.storage.journal;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import dev.baton.storage.disk.Scratch;
import dev.baton.storage.host.Workers;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/** Group commit: each write and sync takes all the records that arrived during the last one. */
final class JournalWriter implements Closeable {

  private static final int MAX_SPARE_BYTES =
      new MemoryPlan(Runtime.getRuntime().maxMemory()).intLimit(HeapShare.SPARE_BUFFERS);

  private static final int MIN_USUAL_BYTES = 64 << 10;

  /** So many in one sync come from many producers, and not from a few that each await an answer. */
  private static final int BUSY_RECORDS = 16;

  /**
   * Each sync into a hole also commits the file system's own log, which writes about a thousandth
   * of a full file. So zeros pay only where a file takes more syncs than this. They never do on a
   * disk that is behind, whose frames are large.
   */
  private static final int MIN_FRAMES_FOR_ZEROS = 1024;

  private final JournalFolder folder;
  private final Workers workers;
  private final LongConsumer onDurable;
  private final Queue<JournalFile> prepared = new ConcurrentLinkedQueue<>();

  // Shared with the protocol loop, under this object's lock.
  private final Queue<ProtoWriter> queue = new ArrayDeque<>();
  private final WriterPool buffers = new WriterPool(MAX_SPARE_BYTES);
  private int queuedRecords;
  private int usualBytes;
  private boolean writing;
  private boolean awaitingFile;

  private volatile long lastFileToLeave = -1;

  // Used by one task of the journal writer at a time.
  private final Scratch scratch = new Scratch();
  private final EndMark endMark;
  private FrameWriter file;
  private long position;
  private boolean nextFileOrdered;
  private long framesInFile;
  private long bodyBytesInFile;

  /**
   * @param onDurable told, on the protocol loop, of a position below which all is durable
   */
  JournalWriter(JournalFolder folder, Replay.Tail tail, Workers workers, LongConsumer onDurable)
      throws IOException {
    this.folder = folder;
    this.workers = workers;
    this.onDurable = onDurable;
    prepared.addAll(tail.files());
    file = new FrameWriter(folder, prepared.remove(), tail.filePosition(), scratch);
    nextFileOrdered = !prepared.isEmpty();
    position = tail.position();
    endMark = folder.openEndMark();
    endMark.set(position);
  }

  /** Takes whole records to write, and gives an empty buffer for the next. */
  ProtoWriter exchange(ProtoWriter records, int count) {
    ProtoWriter next;
    boolean wasWriting;
    synchronized (this) {
      queue.add(records);
      queuedRecords += count;
      // One burst, such as a checkpoint, must not make all later buffers as large.
      int bytes = Math.min(records.size(), Math.max(2 * usualBytes, MIN_USUAL_BYTES));
      usualBytes = Math.min(Math.max(bytes, usualBytes - usualBytes / 16), folder.maxFrameBytes());
      next = buffers.take(usualBytes + usualBytes / 2);
      wasWriting = writing;
      writing = true;
    }
    if (!wasWriting) {
      workers.onJournalWriter(this::writeFrame);
    }
    return next;
  }

  /** Has later frames go to a later file than this, as soon as one is ready. */
  void leaveFilesThrough(long number) {
    lastFileToLeave = number;
  }

  @Override
  public void close() throws IOException {
    file.close();
    endMark.close();
  }

  private void writeFrame() throws IOException {
    if (mustAwaitNextFile()) {
      return;
    }
    List<ProtoWriter> parts = takeParts();
    rollIfFull();
    if (file.filePosition() == JournalFile.HEADER_BYTES) {
      folder.started(file.target(), position);
    }
    long bodyAt = file.filePosition() + Frame.HEADER_BYTES;
    int bodyBytes = file.append(position, parts);
    folder.places().written(position, bodyBytes, file.target(), bodyAt);
    position += bodyBytes;
    framesInFile++;
    bodyBytesInFile += bodyBytes;
    endMark.set(position);
    long durable = position;
    workers.onLoop(() -> onDurable.accept(durable));
    giveBack(parts);
    prepareNextIfHalfFull();
    continueOrRest();
  }

  /**
   * If the next file is not ready, the full one grows a little: that is slower, but better than
   * waiting.
   */
  private void rollIfFull() throws IOException {
    while (!prepared.isEmpty() && prepared.element().number() <= lastFileToLeave) {
      prepared.remove();
      nextFileOrdered = !prepared.isEmpty();
    }
    if ((isToBeLeft() || file.filePosition() >= file.target().preparedBytes())
        && !prepared.isEmpty()) {
      file.close();
      file = new FrameWriter(folder, prepared.remove(), JournalFile.HEADER_BYTES, scratch);
      framesInFile = 0;
      bodyBytesInFile = 0;
      nextFileOrdered = !prepared.isEmpty();
    }
  }

  private boolean isToBeLeft() {
    return file.target().number() <= lastFileToLeave;
  }

  private void prepareNextIfHalfFull() {
    if (!nextFileOrdered
        && (isToBeLeft() || file.filePosition() >= file.target().preparedBytes() / 2)) {
      nextFileOrdered = true;
      boolean withZeros =
          framesInFile * folder.fullFileBytes() > MIN_FRAMES_FOR_ZEROS * bodyBytesInFile;
      workers.inBackground(() -> onPrepared(folder.prepareNext(withZeros)));
    }
  }

  /** A file that grew without limit would take space beside the spare ones, and be freed late. */
  private synchronized boolean mustAwaitNextFile() {
    awaitingFile =
        nextFileOrdered
            && prepared.isEmpty()
            && file.filePosition() >= file.target().preparedBytes() + folder.maxFrameBytes();
    return awaitingFile;
  }

  private synchronized void onPrepared(JournalFile next) {
    prepared.add(next);
    if (awaitingFile) {
      awaitingFile = false;
      workers.onJournalWriter(this::writeFrame);
    }
  }

  private synchronized List<ProtoWriter> takeParts() {
    var parts = new ArrayList<ProtoWriter>();
    long bodyBytes = 0;
    while (!queue.isEmpty()) {
      bodyBytes += queue.element().size();
      if (bodyBytes > folder.maxFrameBytes() && !parts.isEmpty()) {
        break;
      }
      parts.add(queue.remove());
    }
    // A writer that is behind must not rest.
    if (queuedRecords >= BUSY_RECORDS && queue.isEmpty()) {
      workers.onJournalBusy();
    }
    queuedRecords = 0;
    return parts;
  }

  private synchronized void giveBack(List<ProtoWriter> parts) {
    parts.forEach(buffers::giveBack);
  }

  private void continueOrRest() {
    synchronized (this) {
      if (queue.isEmpty()) {
        writing = false;
        return;
      }
    }
    workers.onJournalWriter(this::writeFrame);
  }
}
