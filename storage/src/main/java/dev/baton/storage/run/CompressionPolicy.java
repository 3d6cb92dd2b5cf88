package dev.baton.storage.run;

import dev.baton.storage.disk.Checksums;
import dev.baton.storage.disk.Scratch;
import java.nio.ByteBuffer;

/** Decides which of one file's blocks are worth offering to zstd. */
public final class CompressionPolicy {
  /** What hardly shrinks, as when its producer has compressed it, is mostly followed by more. */
  private static final int BLOCKS_SKIPPED_AFTER_FAILURE = 7;

  private static final ThreadLocal<Scratch> SAMPLES = ThreadLocal.withInitial(Scratch::new);

  private final int minBytes;
  private int blocksToSkip;

  private CompressionPolicy(int minBytes) {
    this.minBytes = minBytes;
  }

  public static CompressionPolicy never() {
    return new CompressionPolicy(Integer.MAX_VALUE);
  }

  /** A block far short of this size gains little, and a merge will soon make it anew. */
  public static CompressionPolicy ofBlocksNear(int blockBytes) {
    return new CompressionPolicy(blockBytes / 16);
  }

  public static CompressionPolicy ofAnyBlock() {
    return new CompressionPolicy(0);
  }

  /** The same batches, in fewer bytes if that pays. It lasts until the thread makes another. */
  public Block apply(Block block) {
    Block.Header header = block.header();
    if (header.bodyBytes() != header.plainBytes() || skips(header.plainBytes())) {
      return block;
    }
    ByteBuffer body =
        SAMPLES.get().take(header.plainBytes()).put(0, block.body(), 0, header.plainBytes());
    apply(body);
    return new Block(
        new Block.Header(
            header.firstOffset(),
            header.endOffset(),
            header.maxTimestamp(),
            header.plainBytes(),
            body.limit(),
            Checksums.of(body)),
        body);
  }

  /** Whether a store that compresses would gain by it, to judge by the start of one batch. */
  public static boolean pays(ByteBuffer payload, int sampleBytes) {
    int bytes = Math.min(payload.limit(), sampleBytes);
    var policy = new CompressionPolicy(0);
    policy.apply(SAMPLES.get().take(bytes).put(0, payload, 0, bytes));
    return policy.blocksToSkip == 0;
  }

  /** Whether the next block of this size is to be stored as it is. If so, it counts as stored. */
  boolean skips(int plainBytes) {
    return plainBytes < minBytes || blocksToSkip-- > 0;
  }

  /** Replaces a native buffer's bytes and lowers its limit, or leaves it as it is. */
  void apply(ByteBuffer body) {
    int plainBytes = body.limit();
    Compression.ofThisThread().compressInPlace(body);
    boolean paid = body.limit() < plainBytes - plainBytes / 8;
    blocksToSkip = paid ? 0 : BLOCKS_SKIPPED_AFTER_FAILURE;
  }
}
