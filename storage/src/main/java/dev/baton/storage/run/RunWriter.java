package dev.baton.storage.run;

import dev.baton.core.model.Invariants;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Extends a run with blocks, and gathers an index entry for about each block's worth of bytes. */
public final class RunWriter {
  private final DiskFile file;
  private final Run start;
  private final int blockBytes;
  private final CompressionPolicy compression;
  private final List<Mark> newEntries = new ArrayList<>();
  private final List<Batch> openBlock = new ArrayList<>();
  private int openBlockBytes;
  private Mark end;

  public RunWriter(DiskFile file, Run start, int blockBytes, CompressionPolicy compression) {
    this.file = file;
    this.start = start;
    this.blockBytes = blockBytes;
    this.compression = compression;
    end = start.end();
  }

  /** The offset that must come next. */
  public long endOffset() {
    return openBlock.isEmpty() ? end.offset() : Batches.endOffset(openBlock.getLast());
  }

  public long runBytes() {
    return end.position() - start.firstPosition() + openBlockBytes;
  }

  public void add(Batch batch) throws IOException {
    openBlock.add(batch);
    openBlockBytes += Block.bytesOf(batch);
    if (openBlockBytes >= blockBytes) {
      closeBlock();
    }
  }

  /** Copies a block as it is. */
  public void add(Block block) throws IOException {
    closeBlock();
    write(BlockEncoder.encode(start.partition(), block));
  }

  /** Takes in the whole blocks that already follow the run in its file, up to the first bad one. */
  public void adoptWrittenBlocks() throws IOException {
    var blocks = new BlockCursor(file, start.partition(), end, file.size());
    for (Block block = blocks.next(); block != null && block.isIntact(); block = blocks.next()) {
      advanceOver(block.header());
    }
  }

  /** Writes the last block, and gives the position after it. */
  public long finishBlocks() throws IOException {
    closeBlock();
    return end.position();
  }

  public boolean hasNewIndexEntries() {
    return !newEntries.isEmpty();
  }

  /** The run so far, with its index at the given place. */
  public Run run(long indexPosition) {
    return start.with(end, indexPosition, start.indexEntries() + newEntries.size());
  }

  /** Writes the new entries after those that the index at the given place already has. */
  public void writeIndex(DiskFile indexFile, long indexPosition) throws IOException {
    var entries = ByteBuffer.allocate(newEntries.size() * Mark.BYTES);
    newEntries.forEach(entry -> entries.put(entry.encode(start.file().number())));
    indexFile.write(indexPosition + (long) start.indexEntries() * Mark.BYTES, entries.flip());
  }

  private void closeBlock() throws IOException {
    if (!openBlock.isEmpty()) {
      write(BlockEncoder.encode(start.partition(), openBlock, openBlockBytes, compression));
      openBlock.clear();
      openBlockBytes = 0;
    }
  }

  private void write(BlockEncoder.Encoded block) throws IOException {
    Invariants.check(block.header().firstOffset() == end.offset(), "a run has no gaps", start);
    file.write(end.position(), block.bytes());
    advanceOver(block.header());
  }

  private void advanceOver(Block.Header header) {
    long intervalBefore = (end.position() - start.firstPosition()) / blockBytes;
    end = end.after(header);
    if ((end.position() - start.firstPosition()) / blockBytes > intervalBefore) {
      newEntries.add(end);
    }
  }
}
