package dev.baton.server.peer;

import dev.baton.core.codec.EnvelopeReader;
import dev.baton.core.codec.ProtoWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a connection's bytes into {@link Frame}s, or fires a {@link PeerException}.
 *
 * <p>A body is gathered in a pooled array of its own size. Netty's length-field decoder would copy
 * a large one again each time its buffer grew. As the length may be damaged, a very large buffer is
 * made only as the bytes do arrive.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  /** Fired as bytes arrive that do not yet end a frame. */
  enum Progress {
    PART_OF_A_FRAME
  }

  private static final int TRUSTED_BYTES = 4 << 20;

  private final EnvelopeCodec codec;
  private final EnvelopeReader reader = new EnvelopeReader();
  private int checksum;
  private int length;
  private @Nullable ProtoWriter partial;
  private boolean failed;

  FrameDecoder(EnvelopeCodec codec) {
    this.codec = codec;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    try {
      if (failed) {
        in.skipBytes(in.readableBytes());
      } else if (partial != null) {
        gather(context, partial, in, out);
      } else if (in.readableBytes() >= EnvelopeCodec.HEADER_BYTES) {
        gather(context, begin(in), in, out);
      }
    } catch (PeerException e) {
      failed = true;
      context.fireExceptionCaught(e);
    }
  }

  private ProtoWriter begin(ByteBuf in) throws PeerException {
    length = in.readInt();
    checksum = in.readInt();
    if (length < 0 || length > EnvelopeCodec.MAX_BODY_BYTES) {
      throw new PeerException("a frame is larger than " + EnvelopeCodec.MAX_BODY_BYTES + " bytes");
    }
    return codec.bodies.take(Math.min(length, TRUSTED_BYTES));
  }

  private void gather(ChannelHandlerContext context, ProtoWriter body, ByteBuf in, List<Object> out)
      throws PeerException {
    int bytes = Math.min(in.readableBytes(), length - body.size());
    int at = body.skip(bytes);
    in.readBytes(body.array(), at, bytes);
    if (body.size() == length) {
      partial = null;
      out.add(new Frame(codec.decode(body.array(), length, checksum, reader), body, codec.bodies));
    } else {
      partial = body;
      context.fireUserEventTriggered(Progress.PART_OF_A_FRAME);
    }
  }
}
