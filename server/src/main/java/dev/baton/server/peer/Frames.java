package dev.baton.server.peer;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.proto.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Envelopes on the wire: a length (4 bytes), a CRC-32C of the body (4), and the body.
 *
 * <p>Bodies pass through a heap array, on which Protobuf is fastest. An instance keeps one such
 * array for all connections, so it belongs to one thread.
 */
final class Frames {
  static final int HEADER_BYTES = 8;
  static final int MAX_BODY_BYTES = 256 << 20;

  private static final int MAX_SCRATCH_BYTES = 16 << 20;

  /** Such a body is mostly payloads, so it is written straight into the socket's buffer. */
  private static final int MIN_UNSTAGED_BYTES = 128 << 10;

  private byte[] scratch = new byte[256 << 10];
  private final CRC32C crc = new CRC32C();

  ByteBuf encode(Envelope envelope, ByteBufAllocator allocator) {
    int length = envelope.getSerializedSize();
    ByteBuf frame = allocator.ioBuffer(HEADER_BYTES + length).writeInt(length);
    if (length < MIN_UNSTAGED_BYTES) {
      byte[] body = arrayFor(length);
      write(envelope, CodedOutputStream.newInstance(body, 0, length));
      return frame.writeInt(checksum(ByteBuffer.wrap(body, 0, length))).writeBytes(body, 0, length);
    }
    ByteBuffer body = frame.nioBuffer(HEADER_BYTES, length);
    write(envelope, CodedOutputStream.newInstance(body.duplicate()));
    return frame.writeInt(checksum(body)).writerIndex(HEADER_BYTES + length);
  }

  /** Consumes a body. The envelope's byte strings are copies, so keeping one pins nothing else. */
  Envelope decode(ByteBuf in, int length, int checksum) throws PeerException {
    byte[] body = arrayFor(length);
    in.readBytes(body, 0, length);
    if (checksum(ByteBuffer.wrap(body, 0, length)) != checksum) {
      throw new PeerException("a frame has a wrong checksum");
    }
    try {
      return Envelope.parser().parseFrom(body, 0, length);
    } catch (InvalidProtocolBufferException _) {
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

  private int checksum(ByteBuffer body) {
    crc.reset();
    crc.update(body);
    return (int) crc.getValue();
  }
}
