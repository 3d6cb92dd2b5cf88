package dev.baton.server.peer;

import static io.netty.buffer.Unpooled.wrappedBuffer;

import dev.baton.core.port.AnswerPace;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;

/**
 * Either end of a connection for transfers. It carries one request and then its answer, again and
 * again, framed as {@link EnvelopeCodec} are. Anything amiss closes it, and so does a long silence.
 */
abstract class TransferChannel extends ChannelInboundHandlerAdapter {
  final Channel channel;
  private final Consumer<Throwable> fatal;

  TransferChannel(Channel channel, Consumer<Throwable> fatal) {
    this.channel = channel;
    this.fatal = fatal;
  }

  /** Takes the body of an intact frame, and must release it. */
  abstract void onBody(ByteBuf body);

  final void start(int maxBodyBytes, int silentSeconds) {
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(true, 0, 0, silentSeconds, TimeUnit.SECONDS),
            new LengthFieldBasedFrameDecoder(
                EnvelopeCodec.HEADER_BYTES + maxBodyBytes,
                0,
                Integer.BYTES,
                Integer.BYTES,
                Integer.BYTES),
            this);
  }

  /** The bytes must stay as they are until the result is known. */
  final ChannelFuture send(ByteBuffer body) {
    return send(body, () -> Integer.MAX_VALUE);
  }

  /** The same, with so many bytes in each {@link AnswerPace#STEP_MS}. */
  final ChannelFuture send(ByteBuffer body, IntSupplier pace) {
    var _ =
        channel.write(
            channel
                .alloc()
                .ioBuffer(EnvelopeCodec.HEADER_BYTES)
                .writeInt(body.remaining())
                .writeInt(checksum(body)));
    ChannelPromise sent = channel.newPromise();
    sendSteps(body.slice(), pace, sent);
    return sent;
  }

  /** A step waits for the last, so that none is still being written when a failure is told. */
  private void sendSteps(ByteBuffer rest, IntSupplier pace, ChannelPromise sent) {
    int stepBytes = pace.getAsInt();
    if (rest.remaining() <= stepBytes) {
      var _ = channel.writeAndFlush(wrappedBuffer(rest), sent);
      return;
    }
    ByteBuffer later = rest.slice(stepBytes, rest.remaining() - stepBytes);
    Runnable next = () -> sendSteps(later, pace, sent);
    channel
        .writeAndFlush(wrappedBuffer(rest.slice(0, stepBytes)))
        .addListener(
            step -> {
              if (step.isSuccess()) {
                var _ =
                    channel.eventLoop().schedule(next, AnswerPace.STEP_MS, TimeUnit.MILLISECONDS);
              } else {
                sent.setFailure(step.cause());
              }
            });
  }

  final void close() {
    var _ = channel.close();
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    var frame = (ByteBuf) message;
    if (frame.readInt() == checksum(frame.nioBuffer()) && channel.isActive()) {
      onBody(frame);
    } else {
      frame.release();
      close();
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      close();
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      fatal.accept(cause);
    }
    close();
  }

  private static int checksum(ByteBuffer body) {
    var crc = new CRC32C();
    crc.update(body.duplicate());
    return (int) crc.getValue();
  }
}
