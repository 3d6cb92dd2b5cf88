package dev.baton.storage.store;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.Digests;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.proto.Batch;
import dev.baton.storage.run.BlockPart;
import dev.baton.storage.run.CompressionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Gathers what a read gives: one batch, and then as many as fit. */
abstract class ReadAnswer {
  private static final int LARGE_BATCH_BYTES = 64 << 10;

  private final int maxBytes;
  private long bytesLeft;
  private int lastBytes = -1;
  private boolean givenUp;

  private ReadAnswer(int maxBytes) {
    this.maxBytes = maxBytes;
    bytesLeft = maxBytes;
  }

  /** Returns whether it has kept the batch. */
  abstract boolean keep(BatchCursor batch);

  void clear() {
    bytesLeft = maxBytes;
    lastBytes = -1;
  }

  /** Empties it for good. The reader's thread never touches the caller's memory afterwards. */
  final synchronized void giveUp() {
    givenUp = true;
    clear();
  }

  /** The block has been read by now, so the lock is never held across a wait for the disk. */
  final synchronized boolean offerUnlessGivenUp(BlockPart part) {
    return !givenUp && offerFromFile(part);
  }

  final boolean wasOffered() {
    return lastBytes >= 0;
  }

  /** Returns whether there may be room for another. */
  final boolean offerFromMemory(BatchCursor batch) {
    return offer(batch);
  }

  /**
   * Also stops if the next batch is likely to be too large, and costly to read to find that out.
   */
  boolean offerFromFile(BlockPart part) {
    BatchCursor batch = part.batches();
    while (batch.hasBatch() && offer(batch) && mayTakeTheLike()) {
      batch.next();
    }
    return !batch.hasBatch();
  }

  final boolean mayTakeTheLike() {
    return bytesLeft > 0 && (lastBytes < LARGE_BATCH_BYTES || lastBytes <= bytesLeft);
  }

  /** Counts so much payload as offered, and returns whether it is to be kept. */
  final boolean admit(int payloadBytes) {
    boolean first = !wasOffered();
    lastBytes = payloadBytes;
    bytesLeft -= lastBytes;
    return first || bytesLeft >= 0;
  }

  private boolean offer(BatchCursor batch) {
    return admit(batch.payloadBytes()) && keep(batch) && bytesLeft > 0;
  }

  static final class Listed extends ReadAnswer {
    final List<Batch> batches = new ArrayList<>(2);

    OptionalLong corruptOffset = OptionalLong.empty();
    private final ReadMemory memory;
    private final boolean checks;

    Listed(int maxBytes, ReadMemory memory, boolean checks) {
      super(maxBytes);
      this.checks = checks;
      this.memory = memory;
    }

    @Override
    boolean keep(BatchCursor batch) {
      byte[] payload = memory.take(batch.payloadBytes());
      if (payload == null) {
        return false;
      }
      Batch copy = batch.copy(payload);
      if (checks && Digests.checksum(payload, batch.payloadBytes()) != copy.getChecksum()) {
        corruptOffset = OptionalLong.of(batch.offset());
        return false;
      }
      return batches.add(copy);
    }

    @Override
    void clear() {
      super.clear();
      batches.clear();
      corruptOffset = OptionalLong.empty();
    }
  }

  static final class Packed extends ReadAnswer {
    private final PackedBatches batches;
    private final CompressionPolicy compression;

    Packed(int maxBytes, PackedBatches batches) {
      super(maxBytes);
      this.batches = batches;
      compression =
          batches.wantsCompression() ? CompressionPolicy.ofAnyBlock() : CompressionPolicy.never();
    }

    @Override
    boolean keep(BatchCursor batch) {
      return batch.isIntact() && batches.offer(batch);
    }

    /**
     * A block's checksum does not show a payload that was wrong before it was written, so each is
     * checked here too. The asker then gets that batch from another holder.
     */
    @Override
    boolean offerFromFile(BlockPart part) {
      if (!batches.takesBlocks()) {
        return super.offerFromFile(part);
      }
      if (!admit(part.block().header().plainBytes())) {
        return false;
      }
      int payloadBytes = 0;
      BatchCursor batch = part.batches();
      for (; batch.hasBatch() && batch.isIntact(); batch.next()) {
        payloadBytes += batch.payloadBytes();
      }
      var intact =
          new BlockPart(
              part.partition(), compression.apply(part.block()), part.from(), batch.offset());
      return intact.from() < intact.to()
          && intact.offerTo(batches, payloadBytes)
          && !batch.hasBatch()
          && mayTakeTheLike();
    }

    @Override
    void clear() {
      super.clear();
      batches.clear();
    }
  }
}
