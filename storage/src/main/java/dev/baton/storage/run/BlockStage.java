package dev.baton.storage.run;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.ScratchFile;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.host.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Lays consecutive records out as blocks in the thread's memory, a step of a write at a time. So
 * they are read and compressed with no lock held, and then appended to a file in one write.
 */
public final class BlockStage {
  /** A segment may outgrow its size by one step. */
  private static final int MIN_STEPS_IN_A_RUN = 8;

  private static final RunFile NO_FILE = new RunFile(0, "", "");

  /** Whole blocks, side by side, that hold a range of offsets. */
  public record Blocks(PartitionId partition, long from, long to, ByteBuffer bytes) {}

  private final ScratchFile file = new ScratchFile();
  private final PartitionId partition;
  private final StorageSettings settings;
  private final CompressionPolicy compression;
  private long from;
  private RunWriter writer;

  public BlockStage(
      PartitionId partition, long from, StorageSettings settings, CompressionPolicy compression) {
    this.partition = partition;
    this.from = from;
    this.settings = settings;
    this.compression = compression;
    writer = newWriter();
  }

  /** Adds the batch that the cursor is at. */
  public void add(BatchCursor batch) throws IOException {
    writer.add(batch);
  }

  /** A whole block that is compressed stays as it is. */
  public void add(BlockPart part) throws IOException {
    Block.Header header = part.block().header();
    if (part.isWhole() && header.bodyBytes() < header.plainBytes()) {
      writer.add(part.block());
    } else {
      for (BatchCursor batch = part.batches(); batch.hasBatch(); batch.next()) {
        writer.add(batch);
      }
    }
  }

  public boolean isFull() {
    return file.size() > Math.min(Writeback.STEP_BYTES, settings.runBytes() / MIN_STEPS_IN_A_RUN);
  }

  public boolean isEmpty() {
    return writer.endOffset() == from;
  }

  /** Empties it. The blocks last until more is added. */
  public Blocks take() throws IOException {
    writer.finishBlocks();
    var blocks = new Blocks(partition, from, writer.endOffset(), file.contents());
    from = blocks.to();
    file.truncate(0);
    writer = newWriter();
    return blocks;
  }

  private RunWriter newWriter() {
    return new RunWriter(
        file, Run.empty(NO_FILE, partition, from, 0), settings.blockBytes(), compression);
  }
}
