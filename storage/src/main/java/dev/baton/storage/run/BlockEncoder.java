package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.Scratch;
import java.nio.ByteBuffer;
import java.util.List;

/** Lays out blocks, so that a payload is copied once on its way to the kernel. */
final class BlockEncoder {
  private static final ThreadLocal<Scratch> BLOCKS = ThreadLocal.withInitial(Scratch::new);

  /** A whole block, whose bytes last until the thread encodes another. */
  record Encoded(Block.Header header, ByteBuffer bytes) {}

  private BlockEncoder() {}

  static Encoded encode(
      PartitionId partition, List<Batch> batches, int plainBytes, CompressionPolicy compression) {
    ByteBuffer block = BLOCKS.get().take(Block.HEADER_BYTES + plainBytes);
    ByteBuffer body = block.slice(Block.HEADER_BYTES, plainBytes);
    long maxTimestamp = Long.MIN_VALUE;
    for (Batch batch : batches) {
      body.putInt(batch.getCount()).putInt(batch.getLeaderEpoch());
      body.putLong(batch.getMaxTimestamp()).putInt(batch.getChecksum());
      body.putInt(batch.getPayload().size());
      batch.getPayload().copyTo(body);
      maxTimestamp = Math.max(maxTimestamp, batch.getMaxTimestamp());
    }
    body.flip();
    compression.apply(body);
    long first = batches.getFirst().getBaseOffset();
    long end = Batches.endOffset(batches.getLast());
    return withHeader(
        block,
        partition,
        new Block.Header(first, end, maxTimestamp, plainBytes, body.limit(), Checksums.of(body)));
  }

  static Encoded encode(PartitionId partition, Block block) {
    Block.Header header = block.header();
    ByteBuffer copy = BLOCKS.get().take(header.blockBytes());
    return withHeader(
        copy.put(Block.HEADER_BYTES, block.body(), 0, header.bodyBytes()), partition, header);
  }

  private static Encoded withHeader(ByteBuffer block, PartitionId partition, Block.Header header) {
    header.encode(block, partition);
    return new Encoded(header, block.limit(header.blockBytes()));
  }
}
