package dev.baton.kafka.produce;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Puts checked batches into a topic's codec. Their records stay the same to the byte, and pass
 * through in small pieces, as a batch may expand to more than the heap.
 */
record Recompressor(CompressionType codec, int level) {
  private static final int PIECE_BYTES = 64 << 10;

  // The highest levels of zstd would otherwise take most of a GB for a large batch.
  private static final int FIRST_ULTRA_LEVEL = 20;
  private static final int ULTRA_WINDOW_LOG = 23;

  private static final byte MAGIC = RecordBatch.MAGIC_VALUE_V2;
  private static final ThreadLocal<Tools> TOOLS = ThreadLocal.withInitial(Tools::new);

  /** What a thread keeps, as making it anew would cost more than a small batch does. */
  private static final class Tools {
    final BufferSupplier buffers = BufferSupplier.create();
    final byte[] piece = new byte[PIECE_BYTES];
    final ZstdCompressCtx zstd = new ZstdCompressCtx();
    final ByteBuffer zstdIn = ByteBuffer.allocateDirect(PIECE_BYTES);
    final ByteBuffer zstdOut = ByteBuffer.allocateDirect(PIECE_BYTES);
  }

  /**
   * For every batch of the entry.
   *
   * @throws RecordTooLargeException if one comes to over {@code maxBytes}, or all to over {@code
   *     roomBytes}
   */
  Records apply(Records sent, long maxBytes, long roomBytes) throws IOException {
    Records.Builder entry = sent.toBuilder();
    entry.setPayload(apply(sent.getPayload(), Math.min(maxBytes, roomBytes)));
    entry.setChecksum(Digests.checksum(entry.getPayload()));
    long leftBytes = roomBytes - entry.getPayload().size();
    for (Scheduled.Builder scheduled : entry.getScheduledBuilderList()) {
      scheduled.setPayload(apply(scheduled.getPayload(), Math.min(maxBytes, leftBytes)));
      scheduled.setChecksum(Digests.checksum(scheduled.getPayload()));
      leftBytes -= scheduled.getPayload().size();
    }
    if (entry.hasPast()) {
      Records.Past.Builder past = entry.getPastBuilder();
      past.setPayload(apply(past.getPayload(), Math.min(maxBytes, leftBytes)));
      past.setChecksum(Digests.checksum(past.getPayload()));
    }
    return entry.build();
  }

  private ByteString apply(ByteString batch, long maxBytes) throws IOException {
    if (batch.isEmpty()) {
      return batch;
    }
    var sent = new BatchHeader(ByteBuffer.wrap(batch.toByteArray()));
    var out = new ByteBufferOutputStream(batch.size() + BatchHeader.BYTES);
    out.write(sent.bytes().slice(0, BatchHeader.BYTES));
    if (codec == CompressionType.ZSTD) {
      writeZstd(sent, out, maxBytes);
    } else {
      write(sent, out, maxBytes);
    }
    checkSize(out, maxBytes);
    var made = new BatchHeader(out.buffer().flip());
    made.setCodec(codec);
    made.seal();
    return ByteString.copyFrom(made.bytes());
  }

  private void write(BatchHeader sent, ByteBufferOutputStream out, long maxBytes)
      throws IOException {
    Compression.Builder<?> target =
        switch (codec) {
          case GZIP -> Compression.gzip().level(level);
          case LZ4 -> Compression.lz4().level(level);
          default -> Compression.of(codec);
        };
    byte[] piece = TOOLS.get().piece;
    try (InputStream in = recordsOf(sent);
        OutputStream packed = target.build().wrapForOutput(out, MAGIC)) {
      for (int read = in.read(piece); read >= 0; read = in.read(piece)) {
        packed.write(piece, 0, read);
        checkSize(out, maxBytes);
      }
    }
  }

  /**
   * Kafka's stream does not tell zstd the size. A high level would then take hundreds of MB for a
   * batch of any size, and kafka-python could not read more than 1 MiB of the frame.
   */
  private void writeZstd(BatchHeader sent, ByteBufferOutputStream out, long maxBytes)
      throws IOException {
    Tools tools = TOOLS.get();
    long left = expandedBytes(sent);
    tools.zstd.reset();
    tools.zstd.setLevel(level).setWindowLog(level < FIRST_ULTRA_LEVEL ? 0 : ULTRA_WINDOW_LOG);
    tools.zstd.setPledgedSrcSize(left);
    try (InputStream in = recordsOf(sent)) {
      while (left > 0) {
        int read = in.readNBytes(tools.piece, 0, PIECE_BYTES);
        left -= read;
        tools.zstdIn.clear().put(tools.piece, 0, read).flip();
        EndDirective step = left == 0 ? EndDirective.END : EndDirective.CONTINUE;
        boolean flushed;
        do {
          flushed =
              tools.zstd.compressDirectByteBufferStream(tools.zstdOut.clear(), tools.zstdIn, step);
          out.write(tools.zstdOut.flip());
          checkSize(out, maxBytes);
        } while (tools.zstdIn.hasRemaining() || (left == 0 && !flushed));
      }
    }
  }

  private static long expandedBytes(BatchHeader sent) throws IOException {
    byte[] piece = TOOLS.get().piece;
    long bytes = 0;
    try (InputStream in = recordsOf(sent)) {
      for (int read = 0; read >= 0; read = in.read(piece)) {
        bytes += read;
      }
    }
    return bytes;
  }

  private static InputStream recordsOf(BatchHeader sent) {
    ByteBuffer records = sent.bytes().duplicate().position(BatchHeader.BYTES);
    return Compression.of(sent.codec()).build().wrapForInput(records, MAGIC, TOOLS.get().buffers);
  }

  private void checkSize(ByteBufferOutputStream out, long maxBytes) {
    if (out.position() > maxBytes) {
      throw new RecordTooLargeException(
          "In the topic's compression.type, %s, the batch has over %d bytes"
              .formatted(codec, maxBytes));
    }
  }
}
