package dev.baton.storage.run;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.PartitionId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A block, and those of its offsets that count. Its other batches may have been erased. History
 * goes from one store to another in this form, so that only one replica has to compress it.
 *
 * <pre>fromOffset:8 toOffset:8 block</pre>
 */
public record BlockPart(PartitionId partition, Block block, long from, long to) {
  private static final int RANGE_BYTES = 16;

  /** Views of what another store has sent, as far as it lies in a range of offsets. */
  public static List<BlockPart> allIn(
      PackedBatches packed, PartitionId partition, long from, long to) {
    var parts = new ArrayList<BlockPart>();
    ByteBuffer bytes = packed.blocks();
    for (int at = 0; at < bytes.limit(); ) {
      var part =
          new BlockPart(
              partition,
              blockAt(bytes, at + RANGE_BYTES, partition),
              Math.max(from, bytes.getLong(at)),
              Math.min(to, bytes.getLong(at + Long.BYTES)));
      if (part.from < part.to) {
        parts.add(part);
      }
      at += RANGE_BYTES + part.blockBytes();
    }
    return parts;
  }

  /** A view of what {@link #copyBlockTo} has put there. */
  public static Block blockAt(ByteBuffer bytes, int at, PartitionId partition) {
    var header =
        requireNonNull(Block.Header.decode(bytes.slice(at, Block.HEADER_BYTES), partition));
    return new Block(header, bytes.slice(at + Block.HEADER_BYTES, header.bodyBytes()));
  }

  public boolean isWhole() {
    return from == block.header().firstOffset() && to == block.header().endOffset();
  }

  public int blockBytes() {
    return block.header().blockBytes();
  }

  /** They last until the thread expands another block. */
  public BatchCursor batches() {
    return block.batches(partition, from, to);
  }

  public void copyBlockTo(ByteBuffer out, int at) {
    block.header().encode(out.slice(at, Block.HEADER_BYTES), partition);
    out.put(at + Block.HEADER_BYTES, block.body(), 0, block.header().bodyBytes());
  }

  /** Adds it to what is to be sent, unless there is no room for it. */
  public boolean offerTo(PackedBatches packed, int payloadBytes) {
    ByteBuffer room = packed.offerBlock(from, to, payloadBytes, RANGE_BYTES + blockBytes());
    if (room != null) {
      copyBlockTo(room.putLong(0, from).putLong(Long.BYTES, to), RANGE_BYTES);
    }
    return room != null;
  }
}
