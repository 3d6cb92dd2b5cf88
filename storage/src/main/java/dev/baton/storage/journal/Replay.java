package dev.baton.storage.journal;

import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.DamagedFileException;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.ReadAhead;
import dev.baton.storage.disk.Scratch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Reads the journal at a start. It follows frames for as long as each is whole and continues the
 * last. What stops it is a torn tail, unless a header further on, or the {@link EndMark}, has a
 * higher position: then the missing records were durable, and may have been acknowledged.
 */
final class Replay {

  /**
   * Where writing goes on.
   *
   * @param files the file that holds the last record, and the unused ones after it
   */
  record Tail(List<JournalFile> files, long filePosition, long position) {}

  /** Apart from the store's, which may read its own files while it takes a replayed record. */
  private static final ThreadLocal<Scratch> WINDOWS = ThreadLocal.withInitial(Scratch::new);

  private final JournalFolder folder;
  private final FileJournal.Reader reader;

  private long startPosition;
  private long position;
  private long lastFrameAt;

  Replay(JournalFolder folder, FileJournal.Reader reader) {
    this.folder = folder;
    this.reader = reader;
  }

  Tail run() throws IOException {
    List<JournalFile> files = folder.load();
    startPosition = folder.manifest().startPosition();
    position = folder.manifest().firstFilePosition();
    var tail = new Tail(files, JournalFile.HEADER_BYTES, position);
    for (int i = 0; i < files.size(); i++) {
      long firstPosition = position;
      long end = replayFrames(files.get(i));
      if (position > firstPosition) {
        folder.started(files.get(i), firstPosition);
        tail = new Tail(files.subList(i, files.size()), end, position);
      }
    }
    long from = tail.filePosition();
    for (JournalFile file : tail.files()) {
      requireNoLaterFrame(file, from);
      from = JournalFile.HEADER_BYTES;
    }
    try (EndMark end = folder.openEndMark()) {
      if (position < Math.max(startPosition, end.get())) {
        throw lostRecords(tail.files().getFirst());
      }
    }
    return tail;
  }

  /**
   * Follows the frames up to a durable position, beside the writer, and gives the reader nothing.
   *
   * @throws DamagedFileException if a start would
   */
  void check(JournalFolder.Manifest manifest, long through) throws IOException {
    startPosition = Long.MAX_VALUE;
    position = manifest.firstFilePosition();
    for (long number = manifest.firstFile(); number <= manifest.lastFile(); number++) {
      try (DiskFile file = folder.openDirect(number)) {
        JournalFile source = folder.describe(file, number);
        followFrames(source, file, through);
        if (number == manifest.lastFile() && position < through) {
          throw lostRecords(source);
        }
      }
    }
  }

  /** Gives the place in the file after the last frame replayed. */
  private long replayFrames(JournalFile source) throws IOException {
    try (DiskFile file = folder.open(source)) {
      file.sync(); // A killed process may have left its last frame in the page cache alone.
      lastFrameAt = JournalFile.HEADER_BYTES;
      long end = followFrames(source, file, Long.MAX_VALUE);
      folder.rewriteUnlessDirect(source, lastFrameAt, end);
      file.sync();
      return end;
    }
  }

  private long followFrames(JournalFile source, DiskFile file, long through) throws IOException {
    var bytes = new ReadAhead(file, file.size(), WINDOWS.get());
    long at = JournalFile.HEADER_BYTES;
    while (position < through) {
      Frame frame = Frame.decode(bytes.read(at, Frame.HEADER_BYTES), source.salt(at));
      if (frame == null || frame.position() != position || frame.bodyBytes() == 0) {
        return at;
      }
      ByteBuffer body = bytes.read(at + Frame.HEADER_BYTES, frame.bodyBytes());
      if (!frame.matches(body)) {
        return at;
      }
      replayRecords(body);
      lastFrameAt = at;
      at += Frame.HEADER_BYTES + frame.bodyBytes();
    }
    return at;
  }

  private void replayRecords(ByteBuffer body) throws IOException {
    while (body.hasRemaining()) {
      ByteBuffer record = Frame.nextRecord(body);
      if (position >= startPosition) {
        reader.accept(JournalRecord.parseFrom(record));
      }
      position += Integer.BYTES + record.limit();
    }
  }

  private void requireNoLaterFrame(JournalFile source, long from) throws IOException {
    try (DiskFile file = folder.open(source)) {
      var bytes = new ReadAhead(file, file.size(), WINDOWS.get());
      for (var found = Frame.find(bytes, source, from);
          found != null;
          found = Frame.find(bytes, source, found.bodyAt())) {
        if (found.frame().position() > position) {
          throw lostRecords(source);
        }
      }
    }
  }

  private DamagedFileException lostRecords(JournalFile near) {
    return new DamagedFileException(
        "durable records at position %d, in or before file %s, are unreadable"
            .formatted(position, near.name()));
  }
}
