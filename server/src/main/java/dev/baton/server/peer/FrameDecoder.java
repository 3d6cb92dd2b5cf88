package dev.baton.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a connection's bytes into envelopes, or fires a {@link PeerException}.
 *
 * <p>A body that arrives in pieces is gathered in a pooled buffer of its own size. Netty's
 * length-field decoder would copy a large one again each time its buffer grew. As the length may be
 * damaged, a very large buffer is made only as the bytes do arrive.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int TRUSTED_BYTES = 4 << 20;
  private static final int GROWTH = 4;

  private final Frames frames;
  private int checksum;
  private @Nullable ByteBuf partial;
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
        begin(context.alloc(), in, out);
      }
    } catch (PeerException e) {
      failed = true;
      context.fireExceptionCaught(e);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    dropPartial();
  }

  private void begin(ByteBufAllocator allocator, ByteBuf in, List<Object> out)
      throws PeerException {
    int length = in.readInt();
    checksum = in.readInt();
    if (length < 0 || length > Frames.MAX_BODY_BYTES) {
      throw new PeerException("a frame is larger than " + Frames.MAX_BODY_BYTES + " bytes");
    }
    if (length <= in.readableBytes()) {
      out.add(frames.decode(in, length, checksum));
    } else {
      partial = allocator.ioBuffer(Math.min(length, TRUSTED_BYTES), length);
    }
  }

  private void gather(ByteBuf body, ByteBuf in, List<Object> out) throws PeerException {
    body.writeBytes(in, Math.min(in.readableBytes(), body.writableBytes()));
    if (body.maxWritableBytes() == 0) {
      try {
        out.add(frames.decode(body, body.readableBytes(), checksum));
      } finally {
        dropPartial();
      }
    } else if (!body.isWritable()) {
      body.capacity(Math.min(body.maxCapacity(), GROWTH * body.capacity()));
    }
  }

  private void dropPartial() {
    if (partial != null) {
      partial.release();
      partial = null;
    }
  }
}
