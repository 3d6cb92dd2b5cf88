package dev.baton.storage.segments;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.Mark;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.RunWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A file that holds one run, with its index in a file beside it.
 *
 * <p>The index is never synced in normal work, and a short segment has none. Its header names a
 * mark up to which the segment is durable, and is written only after that sync. So a start checks
 * just the blocks after that mark, or all of them if the header is lost. It reads them from the
 * device: pages whose write has failed stay in the cache as if clean, and no later sync writes
 * them.
 */
final class Segment {
  static final String DRAFT_SUFFIX = ".tmp";

  private static final String SUFFIX = ".segment";
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,10})-(\\d{1,10})-(\\d{1,19})-(\\d{1,18})\\.(?:segment|index)");
  private static final int HEADER_BYTES = FileKind.headerBytes(0);
  private static final int INDEX_HEADER_BYTES = FileKind.headerBytes(5);

  private final Disk folder;
  private final StorageSettings settings;
  private Run run;
  private Run recordedAsDurable;
  private boolean mayHoldDamage;
  private boolean wasListedAsFull;

  /** An empty segment, with no file yet. */
  Segment(Disk folder, StorageSettings settings, PartitionId partition, long offset, long number) {
    this.folder = folder;
    this.settings = settings;
    String stem = partition.topic() + "-" + partition.index() + "-" + offset + "-" + number;
    var file = new RunFile(number, stem + SUFFIX, stem + ".index");
    run = Run.empty(file, partition, offset, HEADER_BYTES);
    recordedAsDurable = run;
  }

  /** The segment that a file belongs to, if any. It is empty until it is recovered. */
  static Optional<Segment> named(Disk folder, StorageSettings settings, String name) {
    var parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    var partition =
        new PartitionId(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
    long offset = Long.parseLong(parts.group(3));
    return Optional.of(
        new Segment(folder, settings, partition, offset, Long.parseLong(parts.group(4))));
  }

  static boolean isSegment(RunFile file) {
    return file.name().endsWith(SUFFIX);
  }

  Run run() {
    return run;
  }

  boolean isFull() {
    return wasListedAsFull || run.bytes() >= settings.runBytes();
  }

  /** Whether it is full, and all of it is known to be durable. */
  boolean isFinal() {
    return isFull() && !mayBeUnsynced();
  }

  boolean mayBeUnsynced() {
    return mayHoldDamage || hasUnsyncedRecords();
  }

  boolean hasUnsyncedRecords() {
    return !run.equals(recordedAsDurable);
  }

  /**
   * A start that had to check a damaged block would take it for a torn tail, and cut off the good
   * ones after it. So the next sync makes the index's header durable too.
   */
  void noteRepair() {
    mayHoldDamage = true;
  }

  /** Takes the run's end from the list of full segments, and opens no file. */
  void recover(FullSegments.Entry listed) {
    run = run.with(listed.end(), INDEX_HEADER_BYTES, listed.indexEntries());
    recordedAsDurable = run;
    wasListedAsFull = true;
  }

  /** Finds the run's end, and cuts off a torn tail. */
  void recover(boolean hasIndex) throws IOException {
    long size;
    try (DiskFile file = folder.open(run.file().name())) {
      size = file.size();
      // A bad header loses nothing, since the name and the blocks say all. This refuses a newer
      // one.
      FileKind.SEGMENT.readHeader(file, run.file().name());
    }
    if (hasIndex) {
      recoverIndex(size);
    }
    if (run.end().position() >= size) {
      return;
    }
    folder.rewriteUnlessDirect(run.file().name(), run.end().position(), size);
    try {
      adoptTail();
    } catch (IOException unreadable) {
      writeAnew();
      adoptTail();
    }
    try (DiskFile file = folder.open(run.file().name())) {
      file.truncate(run.end().position());
    }
  }

  /**
   * Declares a backup's segment durable up to its last whole block. A start would take an earlier
   * bad one for a torn tail, and here no journal need have the rest.
   */
  void keepAllWholeBlocks(boolean hasIndex) throws IOException {
    try (DiskFile file = folder.open(run.file().name())) {
      FileKind.SEGMENT.readHeader(file, run.file().name());
      List<Mark> laterEntries = hasIndex ? readIndex(file.size()) : List.of();
      var writer = new RunWriter(file, run, settings.blockBytes(), CompressionPolicy.never());
      writer.adoptWrittenBlocks();
      while (writer.adoptDamage(laterEntries)) {
        mayHoldDamage = true;
        writer.adoptWrittenBlocks();
      }
      if (mayHoldDamage) {
        file.sync();
        finish(writer);
        recordAsDurable(run);
      }
    }
  }

  /** After a failed write, ext4 may refuse to read the file but through the page cache. */
  private void writeAnew() throws IOException {
    String draft = run.file().name() + DRAFT_SUFFIX;
    try (DiskFile from = folder.open(run.file().name());
        DiskFile to = folder.openOrCreate(draft)) {
      for (long at = 0; at < from.size(); at += Writeback.STEP_BYTES) {
        to.write(at, from.read(at, (int) Math.min(Writeback.STEP_BYTES, from.size() - at)));
      }
      to.sync();
    }
    folder.rename(draft, run.file().name());
  }

  private void adoptTail() throws IOException {
    try (DiskFile file = folder.openDirect(run.file().name())) {
      var writer = new RunWriter(file, run, settings.blockBytes(), CompressionPolicy.never());
      writer.adoptWrittenBlocks();
      finish(writer);
    }
  }

  /** Adds records to a segment's run. */
  interface Filler {
    void fill(RunWriter writer) throws IOException;
  }

  /** Returns false, with nothing done, if the file has been deleted or cut short from outside. */
  boolean append(Filler filler) throws IOException {
    try (DiskFile file = folder.openOrCreate(run.file().name())) {
      if (run.bytes() == 0) {
        file.write(0, FileKind.SEGMENT.header());
      } else if (file.size() < run.end().position()) {
        return false;
      }
      var writer = new RunWriter(file, run, settings.blockBytes(), CompressionPolicy.never());
      filler.fill(writer);
      finish(writer);
      return true;
    }
  }

  /** Notes that the segment has been synced since its run was the given one. */
  void recordAsDurable(Run synced) throws IOException {
    if (synced.indexEntries() > recordedAsDurable.indexEntries() || isFull() || mayHoldDamage) {
      try (DiskFile index = folder.openOrCreate(run.file().indexName())) {
        Mark end = synced.end();
        index.write(
            0,
            FileKind.SEGMENT_INDEX.header(
                run.file().number(),
                end.offset(),
                end.position(),
                end.maxTimestampBefore(),
                synced.indexEntries()));
        if (mayHoldDamage) {
          index.sync();
          folder.syncNames();
          mayHoldDamage = false;
        }
      }
      recordedAsDurable = synced;
    }
  }

  void delete() throws IOException {
    folder.delete(run.file().name());
    folder.delete(run.file().indexName());
  }

  private void finish(RunWriter writer) throws IOException {
    writer.finishBlocks();
    if (writer.hasNewIndexEntries()) {
      try (DiskFile index = folder.openOrCreate(run.file().indexName())) {
        writer.writeIndex(index, INDEX_HEADER_BYTES);
      }
    }
    run = writer.run(INDEX_HEADER_BYTES);
  }

  private void recoverIndex(long segmentBytes) throws IOException {
    try (DiskFile index = folder.open(run.file().indexName())) {
      long trustedBytes = takeDurableEnd(index, segmentBytes);
      if (index.size() > trustedBytes) {
        // Later entries may point at blocks that were lost. They must not come back after another
        // crash, when other blocks have been written there.
        index.truncate(trustedBytes);
        index.sync();
      }
    }
  }

  /** Gives the entries beyond the durable end. */
  private List<Mark> readIndex(long segmentBytes) throws IOException {
    try (DiskFile index = folder.open(run.file().indexName())) {
      var entries = new ArrayList<Mark>();
      long from = Math.max(INDEX_HEADER_BYTES, takeDurableEnd(index, segmentBytes));
      for (long at = from; at < index.size(); at += Mark.BYTES) {
        Optional.ofNullable(Mark.decode(index.read(at, Mark.BYTES), run.file().number()))
            .ifPresent(entries::add);
      }
      return entries;
    }
  }

  /** Gives how much of the index its header vouches for. */
  private long takeDurableEnd(DiskFile index, long segmentBytes) throws IOException {
    ByteBuffer fields =
        FileKind.SEGMENT_INDEX.readHeader(index, run.file().indexName()).orElse(null);
    if (fields == null || fields.getLong() != run.file().number()) {
      return 0;
    }
    var end = new Mark(fields.getLong(), fields.getLong(), fields.getLong());
    if (end.position() > segmentBytes) {
      return 0;
    }
    run = run.with(end, INDEX_HEADER_BYTES, (int) fields.getLong());
    recordedAsDurable = run;
    return run.indexEndPosition();
  }
}
