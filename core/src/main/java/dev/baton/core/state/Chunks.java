package dev.baton.core.state;

import dev.baton.core.model.Digests;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition's retained history, summed up in runs of whole batches. */
public final class Chunks {
  private final Deque<Chunk> closed = new ArrayDeque<>(1);
  private Chunk.@Nullable Builder open;
  private long bytes;

  Chunks(List<Chunk> chunks) {
    for (Chunk chunk : chunks) {
      bytes += chunk.getBytes();
      if (chunk.getClosed()) {
        closed.add(chunk);
      } else {
        open = chunk.toBuilder();
      }
    }
  }

  /** A copy, oldest first. */
  public List<Chunk> all() {
    var all = new ArrayList<>(closed);
    if (open != null) {
      all.add(open.build());
    }
    return all;
  }

  public @Nullable ChunkOrBuilder first() {
    return closed.isEmpty() ? open : closed.getFirst();
  }

  /** The chunk that the next batch would join. */
  public @Nullable ChunkOrBuilder open() {
    return open;
  }

  public long bytes() {
    return bytes;
  }

  void add(Batch batch, Records records) {
    if (open != null
        && records.hasClosesChunk()
        && records.getClosesChunk() == open.getFirstOffset()) {
      closeLast();
    }
    if (open == null) {
      open =
          Chunk.newBuilder()
              .setFirstOffset(batch.getBaseOffset())
              .setFirstAppendMs(records.getAppendTimeMs())
              .setMaxTimestamp(batch.getMaxTimestamp());
    }
    int size = batch.getPayload().size();
    open.setEndOffset(batch.getBaseOffset() + batch.getCount())
        .setBytes(open.getBytes() + size)
        .setMaxTimestamp(Math.max(open.getMaxTimestamp(), batch.getMaxTimestamp()))
        .setLastAppendMs(Math.max(open.getLastAppendMs(), records.getAppendTimeMs()))
        .setDigest(open.getDigest() + Digests.of(batch, records.getChecksum()));
    bytes += size;
  }

  void closeLast() {
    if (open != null) {
      closed.add(open.setClosed(true).build());
      open = null;
    }
  }

  void dropBefore(long offset) {
    if (open != null && open.getEndOffset() <= offset) {
      closeLast();
    }
    while (!closed.isEmpty() && closed.getFirst().getEndOffset() <= offset) {
      bytes -= closed.removeFirst().getBytes();
    }
  }
}
