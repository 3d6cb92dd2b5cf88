package dev.baton.server.peer;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.EnvelopeReader;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.model.HeapShare;
import dev.baton.kafka.memory.ProcessMemory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.zip.CRC32C;

/**
 * Envelopes on the wire: a length (4 bytes), a CRC-32C of the body (4), and the body.
 *
 * <p>Bodies pass through heap arrays, on which Protobuf is fastest. An instance keeps spare ones
 * for all connections, so it belongs to one thread.
 */
final class EnvelopeCodec {
  static final int HEADER_BYTES = 8;
  static final int MAX_BODY_BYTES = 256 << 20;

  final WriterPool bodies = new WriterPool(ProcessMemory.PLAN.intLimit(HeapShare.SPARE_BUFFERS));

  private final CRC32C crc = new CRC32C();

  ByteBuf encode(EncodedEnvelope envelope, ByteBufAllocator allocator) {
    ProtoWriter header = bodies.take(envelope.header().getSerializedSize());
    header.fieldsOf(envelope.header());
    crc.reset();
    crc.update(header.array(), 0, header.size());
    crc.update(envelope.bytes(), envelope.offset(), envelope.length());
    ByteBuf frame =
        allocator
            .ioBuffer(HEADER_BYTES + envelope.size())
            .writeInt(envelope.size())
            .writeInt((int) crc.getValue())
            .writeBytes(header.array(), 0, header.size())
            .writeBytes(envelope.bytes(), envelope.offset(), envelope.length());
    bodies.giveBack(header);
    return frame;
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
}
