package dev.baton.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a connection's bytes into envelopes, or fires a {@link PeerException}.
 *
 * <p>A body that arrives in pieces is gathered in an array of its own size. Netty's length-field
 * decoder would copy a large one again each time its buffer grew. As the length may be damaged, a
 * very large array is made only as the bytes do arrive.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int TRUSTED_BYTES = 4 << 20;
  private static final int GROWTH = 4;

  private final Frames frames;
  private int checksum;
  private byte @Nullable [] partial;
  private int expected;
  private int gathered;
  private boolean failed;

  FrameDecoder(Frames frames) {
    this.frames = frames;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    try {
      if (failed) {
        in.skipBytes(in.readableBytes());
      } else if (partial != null) {
        gather(partial, in, out);
      } else if (in.readableBytes() >= Frames.HEADER_BYTES) {
        begin(in, out);
      }
    } catch (PeerException e) {
      failed = true;
      context.fireExceptionCaught(e);
    }
  }

  private void begin(ByteBuf in, List<Object> out) throws PeerException {
    int length = in.readInt();
    checksum = in.readInt();
    if (length < 0 || length > Frames.MAX_BODY_BYTES) {
      throw new PeerException("a frame is larger than " + Frames.MAX_BODY_BYTES + " bytes");
    }
    if (length <= in.readableBytes()) {
      byte[] body = frames.arrayFor(length);
      in.readBytes(body, 0, length);
      out.add(frames.decode(body, length, checksum));
    } else {
      partial = new byte[Math.min(length, TRUSTED_BYTES)];
      expected = length;
      gathered = 0;
    }
  }

  private void gather(byte[] body, ByteBuf in, List<Object> out) throws PeerException {
    int length = Math.min(in.readableBytes(), body.length - gathered);
    in.readBytes(body, gathered, length);
    gathered += length;
    if (gathered == expected) {
      partial = null;
      out.add(frames.decode(body, body.length, checksum));
    } else if (gathered == body.length) {
      partial = Arrays.copyOf(body, Math.min(expected, GROWTH * gathered));
    }
  }
}
