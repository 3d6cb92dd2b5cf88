package dev.baton.storage.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.Checksums;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lays out blocks in native buffers that each thread keeps, so that a payload is copied once on its
 * way to the kernel. The buffers grow to the thread's largest block.
 */
final class BlockEncoder {
  private static final int ZSTD_LEVEL = 1;
  private static final ThreadLocal<BlockEncoder> OF_THREAD =
      ThreadLocal.withInitial(BlockEncoder::new);

  /** A whole block, whose bytes last until the thread encodes another. */
  record Encoded(Block.Header header, ByteBuffer bytes) {}

  private ByteBuffer plain = ByteBuffer.allocate(0);
  private ByteBuffer compressed = ByteBuffer.allocate(0);
  private @Nullable ZstdCompressCtx zstd;

  private BlockEncoder() {}

  static BlockEncoder ofThisThread() {
    return OF_THREAD.get();
  }

  Encoded encode(PartitionId partition, List<Batch> batches, int plainBytes, boolean compress) {
    plain = withRoomForBody(plain, plainBytes);
    long maxTimestamp = Long.MIN_VALUE;
    for (Batch batch : batches) {
      plain.putInt(batch.getCount()).putInt(batch.getLeaderEpoch());
      plain.putLong(batch.getMaxTimestamp()).putInt(batch.getChecksum());
      plain.putInt(batch.getPayload().size());
      batch.getPayload().copyTo(plain);
      maxTimestamp = Math.max(maxTimestamp, batch.getMaxTimestamp());
    }
    ByteBuffer out = compress ? smallerOfPlainAndCompressed(plainBytes) : plain;
    ByteBuffer body = out.slice(Block.HEADER_BYTES, out.position() - Block.HEADER_BYTES);
    long first = batches.getFirst().getBaseOffset();
    long end = Batches.endOffset(batches.getLast());
    return withHeader(
        out,
        partition,
        new Block.Header(first, end, maxTimestamp, plainBytes, body.limit(), Checksums.of(body)));
  }

  Encoded encode(PartitionId partition, Block block) {
    plain = withRoomForBody(plain, block.header().bodyBytes());
    return withHeader(plain.put(block.body().duplicate()), partition, block.header());
  }

  private ByteBuffer smallerOfPlainAndCompressed(int plainBytes) {
    if (zstd == null) {
      zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
    }
    int maxBytes = (int) Zstd.compressBound(plainBytes);
    compressed = withRoomForBody(compressed, maxBytes);
    int bytes =
        zstd.compressDirectByteBuffer(
            compressed, Block.HEADER_BYTES, maxBytes, plain, Block.HEADER_BYTES, plainBytes);
    return bytes < plainBytes ? compressed.position(Block.HEADER_BYTES + bytes) : plain;
  }

  private static Encoded withHeader(ByteBuffer filled, PartitionId partition, Block.Header header) {
    header.encode(filled, partition);
    return new Encoded(header, filled.flip());
  }

  /** An empty buffer, positioned after the room for a header. */
  private static ByteBuffer withRoomForBody(ByteBuffer buffer, int bodyBytes) {
    int bytes = Block.HEADER_BYTES + bodyBytes;
    ByteBuffer large =
        bytes <= buffer.capacity() ? buffer : ByteBuffer.allocateDirect(bytes + bytes / 4);
    return large.clear().position(Block.HEADER_BYTES);
  }
}
