package dev.baton.storage.packs;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.disk.GatheringFile;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.disk.WrittenBytes.Kind;
import dev.baton.storage.host.JournalCopies.Place;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.run.Block;
import dev.baton.storage.run.BlockPart;
import dev.baton.storage.run.CompressionPolicy;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import dev.baton.storage.run.RunWriter;
import dev.baton.storage.run.Unwritten;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Builds a pack under a draft name, so that a pack is either whole and durable, or absent. */
public final class PackWriter implements Closeable {
  private final Disk folder;
  private final RunFile pack;
  private final StorageSettings settings;
  private final CompressionPolicy compression;
  private final GatheringFile file;
  private final Writeback writeback;
  private final List<Run> runs = new ArrayList<>();
  private @Nullable RunWriter openRun;
  private @Nullable PartitionId openPartition;
  private long runPosition = Pack.HEADER_BYTES;
  private long sentPosition;
  private boolean committed;
  private final Kind kind;
  private long historyBytes;

  public PackWriter(
      Disk folder, RunFile pack, StorageSettings settings, CompressionPolicy compression, Kind kind)
      throws IOException {
    this.kind = kind;
    this.folder = folder;
    this.pack = pack;
    this.settings = settings;
    this.compression = compression;
    file = new GatheringFile(folder.openOrCreate(draftName()));
    writeback = folder.startWriteback();
  }

  /** Adds batches in the order of their partitions and offsets, and tells of the bytes of each. */
  public void addAll(List<Unwritten> batches, IntConsumer progress) throws IOException {
    for (Unwritten unwritten : batches) {
      long from = position();
      for (BatchCursor batch = unwritten.batches(); batch.hasBatch(); batch.next()) {
        add(batch);
        progress.accept(batch.bytes());
      }
      for (BlockPart part : unwritten.blocks()) {
        if (part.block().header().bodyBytes() < part.block().header().plainBytes()) {
          add(part.partition(), part.block(), part.from(), part.to());
        } else {
          addEach(part.batches());
        }
        progress.accept(part.blockBytes());
      }
      historyBytes += unwritten.isHistory() ? position() - from : 0;
    }
  }

  void addReference(BatchCursor batch, Place payload) throws IOException {
    runAt(batch.partition(), batch.offset()).addReference(batch, payload);
  }

  void add(BatchCursor batch) throws IOException {
    runAt(batch.partition(), batch.offset()).add(batch);
  }

  /**
   * Adds the part of a block that is in a range. A good-sized whole block is not compressed again.
   */
  public void add(PartitionId partition, Block block, long from, long to) throws IOException {
    Block.Header header = block.header();
    if (header.firstOffset() >= from
        && header.endOffset() <= to
        && header.plainBytes() >= settings.blockBytes() / 2) {
      runAt(partition, header.firstOffset()).add(block);
    } else {
      addEach(block.batches(partition, from, to));
    }
  }

  private void addEach(BatchCursor batch) throws IOException {
    for (; batch.hasBatch(); batch.next()) {
      add(batch);
    }
  }

  public boolean isEmpty() {
    return openRun == null && runs.isEmpty();
  }

  public List<Run> commit() throws IOException {
    closeRun();
    Pack.writeDirectory(file, runPosition, runs);
    file.sync();
    folder.rename(draftName(), pack.name());
    committed = true;
    folder.syncNames();
    return runs;
  }

  @Override
  public void close() throws IOException {
    folder.written().add(Kind.HISTORY, historyBytes);
    folder.written().add(kind, Math.max(0, file.size() - historyBytes));
    writeback.close();
    file.close();
    if (!committed) {
      folder.delete(draftName());
    }
  }

  private RunWriter runAt(PartitionId partition, long offset) throws IOException {
    RunWriter run = openRun;
    if (run == null
        || !partition.equals(openPartition)
        || run.endOffset() != offset
        || run.runBytes() >= settings.runBytes()) {
      closeRun();
      Run start = Run.empty(pack, partition, offset, Pack.writeLabel(file, runPosition, partition));
      run = new RunWriter(file, start, settings.blockBytes(), compression);
      openRun = run;
      openPartition = partition;
    }
    if (run.position() - sentPosition >= Writeback.STEP_BYTES) {
      file.flush();
      writeback.add(draftName(), sentPosition, run.position());
      sentPosition = run.position();
    }
    return run;
  }

  private void closeRun() throws IOException {
    if (openRun != null) {
      long indexPosition = openRun.finishBlocks();
      openRun.writeIndex(file, indexPosition);
      runs.add(openRun.run(indexPosition));
      runPosition = runs.getLast().indexEndPosition();
      openRun = null;
    }
  }

  /** It counts an open block as it is before any compression. */
  private long position() {
    return runPosition + (openRun == null ? 0 : openRun.runBytes());
  }

  private String draftName() {
    return FileKind.draftOf(pack.name());
  }
}
