package dev.baton.server.peer;

import com.google.protobuf.CodedOutputStream;
import dev.baton.core.codec.BufferSizes;
import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.EnvelopeReader;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.proto.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.CRC32C;

/**
 * Envelopes on the wire: a length (4 bytes), a CRC-32C of the body (4), and the body.
 *
 * <p>Bodies pass through a heap array, on which Protobuf is fastest. An instance keeps one such
 * array for all connections, so it belongs to one thread.
 */
final class EnvelopeCodec {
  static final int HEADER_BYTES = 8;
  static final int MAX_BODY_BYTES = 256 << 20;

  private static final int MAX_SCRATCH_BYTES =
      BufferSizes.spareBytes(Runtime.getRuntime().maxMemory());

  private byte[] scratch = new byte[256 << 10];

  /** For bodies that arrive in pieces. */
  final WriterPool partial = new WriterPool(MAX_SCRATCH_BYTES);

  private final CRC32C crc = new CRC32C();

  ByteBuf encode(EncodedEnvelope envelope, ByteBufAllocator allocator) {
    int headerBytes = envelope.header().getSerializedSize();
    byte[] header = arrayFor(headerBytes);
    write(envelope.header(), CodedOutputStream.newInstance(header, 0, headerBytes));
    crc.reset();
    crc.update(header, 0, headerBytes);
    crc.update(envelope.bytes(), envelope.offset(), envelope.length());
    return allocator
        .ioBuffer(HEADER_BYTES + envelope.size())
        .writeInt(envelope.size())
        .writeInt((int) crc.getValue())
        .writeBytes(header, 0, headerBytes)
        .writeBytes(envelope.bytes(), envelope.offset(), envelope.length());
  }

  /** Consumes a body. The envelope is good until the next call on this instance. */
  EncodedEnvelope decode(ByteBuf in, int length, int checksum, EnvelopeReader reader)
      throws PeerException {
    byte[] body = arrayFor(length);
    in.readBytes(body, 0, length);
    return decode(body, length, checksum, reader);
  }

  /** The envelope is a view of the body. */
  EncodedEnvelope decode(byte[] body, int length, int checksum, EnvelopeReader reader)
      throws PeerException {
    crc.reset();
    crc.update(body, 0, length);
    if ((int) crc.getValue() != checksum) {
      throw new PeerException("a frame has a wrong checksum");
    }
    try {
      return reader.read(body, length);
    } catch (IllegalArgumentException _) {
      throw new PeerException("a frame holds no envelope");
    }
  }

  /** An array of at least this length, which is good until the next call on this instance. */
  private byte[] arrayFor(int length) {
    if (length > scratch.length && length <= MAX_SCRATCH_BYTES) {
      scratch = new byte[Math.min(2 * length, MAX_SCRATCH_BYTES)];
    }
    return length <= scratch.length ? scratch : new byte[length];
  }

  private static void write(Envelope envelope, CodedOutputStream out) {
    try {
      envelope.writeTo(out);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
