package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.Invariants;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.Scratch;
import dev.baton.storage.host.JournalCopies.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Extends a run with blocks, and gathers an index entry for about each block's worth of bytes. */
public final class RunWriter {
  /** Blocks are laid out here, so a thread writes one run at a time. */
  private static final ThreadLocal<Scratch> BLOCKS = ThreadLocal.withInitial(Scratch::new);

  private final Scratch scratch = BLOCKS.get();
  private final DiskFile file;
  private final Run start;
  private final int blockBytes;
  private final CompressionPolicy compression;
  private final List<Mark> newEntries = new ArrayList<>();
  private Mark end;

  // The block that is being gathered, after room for its header.
  private ByteBuffer openBlock = scratch.take(Block.HEADER_BYTES);
  private int openBlockBytes;
  private long openMaxTimestamp = Long.MIN_VALUE;
  private long endOffset;

  public RunWriter(DiskFile file, Run start, int blockBytes, CompressionPolicy compression) {
    this.file = file;
    this.start = start;
    this.blockBytes = blockBytes;
    this.compression = compression;
    end = start.end();
    endOffset = end.offset();
  }

  /** The offset that must come next. */
  public long endOffset() {
    return endOffset;
  }

  /** How far the file has been written. */
  public long position() {
    return end.position();
  }

  public long runBytes() {
    return end.position() - start.firstPosition() + openBlockBytes;
  }

  /** Adds the batch that the cursor is at. */
  public void add(BatchCursor batch) throws IOException {
    Invariants.check(batch.offset() == endOffset, "a run has no gaps", start);
    if (batch.bytes() >= blockBytes) {
      addAlone(batch);
      return;
    }
    gather(batch);
    if (openBlockBytes >= blockBytes) {
      closeBlock();
    }
  }

  /** Adds a reference to that batch's payload. Each has an index entry, as its block would. */
  public void addReference(BatchCursor batch, Place payload) throws IOException {
    closeBlock();
    openBlock = scratch.take(Block.HEADER_BYTES + Reference.BYTES);
    ByteBuffer body = openBlock.slice(Block.HEADER_BYTES, Reference.BYTES);
    Reference.put(body, batch, payload);
    int entries = newEntries.size();
    write(
        new Block.Header(
            batch.offset(),
            batch.endOffset(),
            batch.maxTimestamp(),
            batch.bytes(),
            Reference.BYTES,
            Checksums.of(body)));
    if (newEntries.size() == entries) {
      newEntries.add(end);
    }
  }

  /** Copies a block as it is. */
  public void add(Block block) throws IOException {
    closeBlock();
    Block.Header header = block.header();
    openBlock = scratch.take(header.blockBytes());
    openBlock.put(Block.HEADER_BYTES, block.body(), 0, header.bodyBytes());
    write(header);
  }

  /** Writes whole blocks from where they lie. */
  public void add(BlockStage.Blocks blocks) throws IOException {
    closeBlock();
    Invariants.check(blocks.from() == endOffset, "a run has no gaps", start);
    file.write(end.position(), blocks.bytes());
    for (int at = 0; at < blocks.bytes().limit(); ) {
      Block.Header header = BlockPart.blockAt(blocks.bytes(), at, start.partition()).header();
      advanceOver(header);
      at += header.blockBytes();
    }
  }

  /** Takes in the whole blocks that already follow the run in its file, up to the first bad one. */
  public void adoptWrittenBlocks() throws IOException {
    var blocks = new BlockCursor(file, start.partition(), end, file.size());
    for (Block block = blocks.next(); block != null && block.isIntact(); block = blocks.next()) {
      advanceOver(block.header());
    }
  }

  /** Takes in the bad blocks that come next, if a whole one follows them. */
  public boolean adoptDamage(List<Mark> index) throws IOException {
    Mark at = end;
    while (at != null) {
      Block block = new BlockCursor(file, start.partition(), at, file.size()).next();
      if (block == null) {
        long position = at.position();
        Optional<Mark> known = index.stream().filter(it -> it.position() > position).findFirst();
        at =
            RunSearch.behind(
                    file, start.partition(), at, known.map(Mark::position).orElse(file.size()))
                .or(() -> known)
                .orElse(null);
      } else if (block.isIntact()) {
        end = at;
        endOffset = at.offset();
        newEntries.add(at);
        return true;
      } else {
        at = at.after(block.header());
      }
    }
    return false;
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

  /**
   * A batch that fills a block by itself is written from where it lies, unless it is compressed.
   */
  private void addAlone(BatchCursor batch) throws IOException {
    closeBlock();
    if (!compression.skips(batch.bytes())) {
      gather(batch);
      writeOpenBlock(true);
      return;
    }
    ByteBuffer body = batch.slice();
    var header =
        new Block.Header(
            end.offset(),
            batch.endOffset(),
            batch.maxTimestamp(),
            body.limit(),
            body.limit(),
            Checksums.of(body));
    header.encode(openBlock.limit(Block.HEADER_BYTES), start.partition());
    file.write(end.position(), openBlock);
    file.write(end.position() + Block.HEADER_BYTES, body);
    advanceOver(header);
  }

  private void gather(BatchCursor batch) {
    int at = Block.HEADER_BYTES + openBlockBytes;
    openBlock = scratch.grow(openBlock, at, at + batch.bytes());
    batch.copyTo(openBlock, at);
    openBlockBytes += batch.bytes();
    openMaxTimestamp = Math.max(openMaxTimestamp, batch.maxTimestamp());
    endOffset = batch.endOffset();
  }

  private void closeBlock() throws IOException {
    if (openBlockBytes > 0) {
      writeOpenBlock(!compression.skips(openBlockBytes));
    }
  }

  private void writeOpenBlock(boolean compress) throws IOException {
    ByteBuffer body = openBlock.slice(Block.HEADER_BYTES, openBlockBytes);
    if (compress) {
      compression.apply(body);
    }
    write(
        new Block.Header(
            end.offset(),
            endOffset,
            openMaxTimestamp,
            openBlockBytes,
            body.limit(),
            Checksums.of(body)));
    openBlockBytes = 0;
    openMaxTimestamp = Long.MIN_VALUE;
  }

  private void write(Block.Header header) throws IOException {
    Invariants.check(header.firstOffset() == end.offset(), "a run has no gaps", start);
    header.encode(openBlock, start.partition());
    file.write(end.position(), openBlock.limit(header.blockBytes()));
    advanceOver(header);
  }

  private void advanceOver(Block.Header header) {
    long intervalBefore = (end.position() - start.firstPosition()) / blockBytes;
    end = end.after(header);
    endOffset = end.offset();
    if ((end.position() - start.firstPosition()) / blockBytes > intervalBefore) {
      newEntries.add(end);
    }
  }
}
