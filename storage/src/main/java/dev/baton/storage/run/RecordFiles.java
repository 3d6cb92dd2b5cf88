package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.host.JournalCopies;
import dev.baton.storage.host.Workers;
import dev.baton.storage.run.RangeMap.Range;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store format: how runs are laid out in files. Reading is the same for all.
 *
 * <p>One thread at a time removes, or else up to {@link #maxWriters} write. One more may sync, one
 * more may tidy, and any number may read.
 */
public abstract class RecordFiles {
  /** A disk that discards freed space does nothing else meanwhile: 10 ms or more for 64 MiB. */
  private static final int SHRINK_BYTES = 4 << 20;

  private static final int SHRINK_REST_MS = 4;

  /** One such step costs the disk about as much as a write of this size. */
  private static final int SHRINK_COST_BYTES = SHRINK_BYTES / 32;

  protected final Disk folder;
  protected final Extents extents;
  protected final Erasures erasures;

  /** At a start, a later file hides what earlier ones hold of the same offsets. */
  protected final AtomicLong nextNumber;

  private final Queue<DamagedRecordsException> losses = new ConcurrentLinkedQueue<>();

  protected RecordFiles(Disk folder, Consumer<RunFile> onUnused) throws IOException {
    this.folder = folder;
    this.extents = new Extents(onUnused);
    this.erasures = new Erasures(folder);
    this.nextNumber = new AtomicLong(erasures.firstSparedFile());
  }

  /**
   * Stores batches that are not held, in the order of their partitions and offsets.
   *
   * @param progress told the bytes of each batch as the write gets past it
   */
  public abstract void write(List<Unwritten> batches, IntConsumer progress) throws IOException;

  /**
   * Stores those of such batches for which it pays to keep the journal's copy, and gives the rest.
   *
   * @param shutOut is run first, and makes a build that knows no references refuse the store
   */
  public abstract List<Unwritten> refer(
      List<Unwritten> batches, JournalCopies journal, Workers.Task shutOut, IntConsumer progress)
      throws IOException;

  public abstract boolean hasReferences();

  /** How many calls of {@link #write} may run at once. */
  public int maxWriters() {
    return 1;
  }

  /** Whether {@link #write} takes blocks as well as batches. */
  public boolean takesBlocks() {
    return false;
  }

  /** Makes all that was held of these partitions before the call durable. */
  public abstract void sync(Predicate<PartitionId> partitions) throws IOException;

  /** Frees some space or merges some files, and returns whether there may be more to do. */
  public abstract boolean tidy(Rest rest) throws IOException;

  /** How much should be written between syncs of this many partitions, for those to cost little. */
  public long bytesWorthAFlush(int partitions) {
    return 0;
  }

  /**
   * Allows files that a build which stops at feature level 5 could not read.
   *
   * @param shutOut is run before each such file is written, and makes that build refuse the store
   */
  public void ruleOutEarlierBuilds(Workers.Task shutOut) {}

  /**
   * Lets copied history have files of its own, in a format that otherwise shares them.
   *
   * @param shutOut is run before each write to one, and makes earlier builds refuse the store
   */
  public void keepHistoryApart(Workers.Task shutOut) {}

  public boolean hasHistoryApart() {
    return false;
  }

  /** Reads back what only a start needs, and repairs it or leaves it for {@link #tidy}. */
  public void checkLayout() throws IOException {
    erasures.mend();
  }

  /** Whether {@link #tidy} has yet to follow up on something that {@link #checkLayout} found. */
  public boolean hasDamagedLayout() {
    return false;
  }

  /** Whether the last {@link #tidy} had no room to. */
  public boolean lacksRoomToRepair() {
    return false;
  }

  /** The next of the losses that writes, syncs and merges have come upon. They go on without it. */
  public final @Nullable DamagedRecordsException pollLoss() {
    return losses.poll();
  }

  protected final boolean hasUnreportedLosses() {
    return !losses.isEmpty();
  }

  /** Stops using a run whose file has been taken away. */
  protected final void lose(Run run) {
    for (Range<Run> extent : extents.of(run)) {
      lose(new DamagedRecordsException(run, extent.from(), extent.to()));
    }
  }

  /** The loss is queued first, so whoever finds the records missing can learn why. */
  protected final synchronized void lose(DamagedRecordsException damage) {
    losses.add(damage);
    remove(damage.partition(), damage.from(), damage.to());
  }

  /** Lasts until the next start, or for good once {@link #tidy} has freed the space. */
  public final synchronized void remove(PartitionId partition, long from, long to) {
    extents.remove(partition, from, to);
  }

  /** Removes for good, and is durable on return. */
  public final synchronized void erase(List<Erasures.Cut> cuts) throws IOException {
    // The number is read last, so that a merge which takes a later one cannot copy these records.
    cuts.forEach(cut -> remove(cut.partition(), cut.fromOffset(), Long.MAX_VALUE));
    erasures.add(cuts, nextNumber.get());
  }

  /**
   * Uses all of a run that has not been erased. At a start, give them in the order of their files.
   */
  protected final void hold(Run run) {
    extents.put(run);
    long voidFrom = erasures.voidFrom(run);
    if (voidFrom < run.endOffset()) {
      extents.remove(run.partition(), Math.max(voidFrom, run.firstOffset()), run.endOffset());
    }
  }

  public final List<Range<Run>> held() {
    return extents.in(_ -> true);
  }

  /**
   * Visits the batches that hold a range of offsets, until one is not held or the visitor returns
   * false.
   *
   * @throws DamagedRecordsException on reaching records that cannot be read
   */
  public final void read(PartitionId partition, long from, long to, Predicate<BatchCursor> visitor)
      throws IOException {
    readBlocks(
        partition,
        from,
        to,
        part -> {
          for (BatchCursor batch = part.batches(); batch.hasBatch(); batch.next()) {
            if (!visitor.test(batch)) {
              return false;
            }
          }
          return true;
        });
  }

  /** The same, a block at a time. */
  public final void readBlocks(
      PartitionId partition, long from, long to, Predicate<BlockPart> visitor) throws IOException {
    var scan = new Scan(from, to, visitor);
    while (scan.wantsMore()) {
      Range<Run> extent = extents.at(partition, scan.offset);
      if (extent == null) {
        return;
      }
      try {
        new RunReader(folder, extent)
            .scan(scan.offset, block -> scan.visit(partition, block, extent.to()));
      } catch (DamagedRecordsException damage) {
        // Otherwise a merge or a removal took the file away meanwhile, and we look again.
        if (extents.uses(extent.value(), scan.offset)) {
          throw damage;
        }
      }
    }
  }

  /** Reads all that is held of a partition from an offset on. */
  public final List<DamagedRecordsException> findDamage(PartitionId partition, long from)
      throws IOException {
    return findDamage(extents.within(partition, from, Long.MAX_VALUE));
  }

  /** Reads all that is used of a run, and stops using what cannot be read. */
  protected final void loseDamageOf(Run run) throws IOException {
    for (DamagedRecordsException damage : findDamage(extents.of(run))) {
      loseIfUsed(run, damage);
    }
  }

  /** A read may have found the damage first, and a repair have replaced it. */
  protected final synchronized void loseIfUsed(Run run, DamagedRecordsException damage) {
    if (extents.uses(run, damage.from())) {
      lose(damage);
    }
  }

  private List<DamagedRecordsException> findDamage(List<Range<Run>> among) throws IOException {
    var found = new ArrayList<DamagedRecordsException>();
    for (Range<Run> extent : among) {
      long offset = extent.from();
      while (offset < extent.to()) {
        try {
          readBlocks(extent.value().partition(), offset, extent.to(), _ -> true);
          break;
        } catch (DamagedRecordsException damage) {
          found.add(damage);
          offset = damage.to();
        }
      }
    }
    return found;
  }

  /** Skips over older records by the indexes alone, so it may stop about a block early. */
  public final long skipOlder(PartitionId partition, long from, long to, long timestamp)
      throws IOException {
    long offset = from;
    while (offset < to) {
      Range<Run> extent = extents.at(partition, offset);
      if (extent == null) {
        break;
      }
      offset = Math.max(offset, new RunReader(folder, extent).skipOlder(timestamp));
      if (offset < extent.to()) {
        break;
      }
    }
    return Math.min(offset, to);
  }

  /** Frees most of an unused file in small steps, so that deleting it holds up nobody. */
  protected final void shrink(String name, Rest rest) throws IOException {
    try (DiskFile file = folder.open(name)) {
      long size = folder.hasOtherNames(name) ? 0 : file.size();
      while (size > SHRINK_BYTES && restBeforeShrinking(rest)) {
        size -= SHRINK_BYTES;
        file.truncate(size);
      }
    } catch (NoSuchFileException _) {
      // It was deleted from outside.
    }
  }

  /** Writes depend on the space of a disk that is filling up. */
  private boolean restBeforeShrinking(Rest rest) throws IOException {
    rest.spend(SHRINK_COST_BYTES);
    long pacedMs = 1000L * SHRINK_COST_BYTES / rest.spareBytesPerSecond();
    return rest.take(
        pacedMs <= SHRINK_REST_MS || folder.space().isFilling() ? SHRINK_REST_MS : pacedMs);
  }

  /**
   * Deletes an unused file that ends in a directory. A large one first becomes a draft, which a
   * start deletes, as it would take one that is cut short for a damaged one.
   */
  protected final void deleteWithDirectory(String name, long bytes, Rest rest) throws IOException {
    if (bytes < 2 * SHRINK_BYTES) {
      folder.delete(name);
      return;
    }
    String draft = FileKind.draftOf(name);
    try {
      folder.rename(name, draft);
    } catch (NoSuchFileException deletedFromOutside) {
      return;
    }
    folder.syncNames();
    shrink(draft, rest);
    folder.delete(draft);
  }

  private static final class Scan {
    private final long to;
    private final Predicate<BlockPart> visitor;
    private long offset;
    private boolean declined;

    Scan(long from, long to, Predicate<BlockPart> visitor) {
      this.offset = from;
      this.to = to;
      this.visitor = visitor;
    }

    boolean wantsMore() {
      return !declined && offset < to;
    }

    boolean visit(PartitionId partition, Block block, long extentEnd) {
      long from = offset;
      offset = Math.min(Math.min(to, extentEnd), block.header().endOffset());
      declined = !visitor.test(new BlockPart(partition, block, from, offset));
      return wantsMore();
    }
  }
}
