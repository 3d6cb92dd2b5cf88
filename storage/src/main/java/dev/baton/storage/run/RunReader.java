package dev.baton.storage.run;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.run.RangeMap.Range;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/**
 * Reads an extent: the part of a run that the store uses. Files are open only during a call. The
 * index is only a hint, so damage to it costs time and never records.
 */
public final class RunReader {
  /** Takes intact blocks. */
  public interface BlockVisitor {
    /** Returns whether to go on. */
    boolean visit(Block block) throws IOException;
  }

  /** The marks on either side of the point where a search's condition stops holding. */
  private record Bracket(Mark before, Mark after) {}

  private final Disk folder;
  private final Range<Run> extent;
  private final Run run;

  public RunReader(Disk folder, Range<Run> extent) {
    this.folder = folder;
    this.extent = extent;
    run = extent.value();
  }

  /**
   * Visits blocks from the one that holds the offset to the extent's last. The first and the last
   * may reach outside the extent. Returns whether the visitor wants more.
   */
  public boolean scan(long offset, BlockVisitor visitor) throws IOException {
    return scan(offset, visitor, /* followsReferences= */ true);
  }

  /** The size of the extent's batches, with no read of a payload that lies elsewhere. */
  public long plainBytes() throws IOException {
    var bytes = new LongAdder();
    BlockVisitor adding =
        block -> {
          bytes.add(block.header().plainBytes());
          return true;
        };
    scan(extent.from(), adding, /* followsReferences= */ false);
    return bytes.sum();
  }

  private boolean scan(long offset, BlockVisitor visitor, boolean followsReferences)
      throws IOException {
    Mark start = search(mark -> mark.offset() <= offset).before();
    try (DiskFile file = openRecords();
        var references = new Reference.Reader(folder, run)) {
      var blocks = new BlockCursor(file, run.partition(), start, run.end().position());
      while (blocks.offset() < extent.to()) {
        long blockOffset = blocks.offset();
        Block block = blocks.next();
        if (block == null) {
          long lost = Math.max(blockOffset, offset);
          Mark known = search(mark -> mark.offset() <= lost).after();
          Mark next =
              RunSearch.behind(file, run.partition(), blocks.mark(), known.position())
                  .filter(it -> it.offset() < known.offset())
                  .orElse(known);
          if (next.offset() > offset) {
            throw damage(blockOffset, next.offset());
          }
          blocks = new BlockCursor(file, run.partition(), next, run.end().position());
        } else if (blocks.offset() > offset) {
          Block whole = block.isIntact() ? block : null;
          if (whole != null && followsReferences && Reference.isOne(run.file(), block)) {
            whole = references.follow(block);
          }
          if (whole == null) {
            throw damage(blockOffset, blocks.offset());
          }
          if (!visitor.visit(whole)) {
            return false;
          }
        }
      }
      return true;
    }
  }

  /** An offset, at most the extent's end, before which the run has only older records. */
  long skipOlder(long timestamp) throws IOException {
    Mark mark =
        run.end().maxTimestampBefore() < timestamp
            ? run.end()
            : search(entry -> entry.maxTimestampBefore() < timestamp).before();
    return Math.min(mark.offset(), extent.to());
  }

  private Bracket search(Predicate<Mark> isBefore) throws IOException {
    Mark before = run.start();
    Mark after = run.end();
    if (run.indexEntries() == 0) {
      return new Bracket(before, after);
    }
    try (DiskFile index = folder.open(run.file().indexName())) {
      int low = 0;
      int high = run.indexEntries();
      while (low < high) {
        int middle = (low + high) >>> 1;
        long position = run.indexPosition() + (long) middle * Mark.BYTES;
        Mark entry = Mark.decode(index.read(position, Mark.BYTES), run.file().number());
        if (entry != null && isBefore.test(entry)) {
          before = entry;
          low = middle + 1;
        } else {
          after = entry == null ? after : entry;
          high = middle;
        }
      }
    } catch (NoSuchFileException noIndex) {
      return new Bracket(run.start(), run.end());
    }
    return new Bracket(before, after);
  }

  private DiskFile openRecords() throws IOException {
    try {
      return folder.open(run.file().name());
    } catch (NoSuchFileException missing) {
      throw damage(extent.from(), extent.to());
    }
  }

  private DamagedRecordsException damage(long from, long to) {
    return new DamagedRecordsException(
        run, Math.max(from, extent.from()), Math.min(to, extent.to()));
  }
}
